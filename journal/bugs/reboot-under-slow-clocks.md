# A reboot under slow clocks listed too short a gap
**Found by** the simulator's `RefusalsCounted`. The only ingress rebooted in an outage, and the keepers returned 8 s slow.

**Cause.** Time went on from the least that can have passed, which leaves out the frames that were not synced and the time without power.

**Fix.** If that least time already proves the keepers' clocks slow, the tap's own clock counts, up to 10 minutes further. Keepers that are slow by less than the gap cannot be told from right ones.

**Test.** `a_reboot_under_slow_clocks_lists_its_whole_gap`
