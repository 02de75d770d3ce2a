# A leap of the keepers' clocks hid a second of scans
**Found by** the known issues of 0.6.0 (J26), and seed 516 of 3f8f21ec.

**How it showed.** With a leap of 70 minutes, 130 of 140 scanners were named. A tap that had no frame after the leap lost its last tries too.

**Cause.** A leap ends every wait at once, so it was listed as a loss of all frames.

**Fix.** A leap loses no frame. The writer first reads the second after it, and lists only the groups of pairs that have a packet there which may belong to something earlier.
A TCP connection that opens after the leap does not. The simulator's `Vigilant` no longer excuses a leap after a tap's last frame.

**Cost.** Time stands for 1 s at a leap, and the writer decodes that second again until all groups are in doubt.

**What remains.** A tap with many hundreds of open conversations has all 256 groups in doubt, as before. UDP and stray probes are in doubt for 5 s after a leap, since their flows are forgotten. `known_issue_clocks_that_leap_…` shows those spots.

| Option | Outcome |
|---|---|
| Run on steady time, and add the leap to printed stamps | Not built. Packet time would differ from every right clock for good. Taps would lose their kernel's stamps, and every file or pipe beside them would be refused as `future`. |
| Slew every leap | An hour would misdate a day's alerts. |

**Test.** `a_leap_hides_no_scan_and_names_no_client_…`, which also has clients whose answers take 0.7 s, on one tap and on two.
