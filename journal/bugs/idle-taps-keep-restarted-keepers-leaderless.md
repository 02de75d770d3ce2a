# Idle taps kept restarted keepers leaderless
**Found by** the check under load.

**How it showed.** Beside 160 idle taps with rings of 2 MiB on three cores, control had no leader 35 s after a restart.

**Cause.** A reader rests only for as long as its ring could take to fill, which was 0.5 ms. Those wake-ups took three quarters of the machine.

**Fix.** After 200 ms with no frame, a rest lasts at least eight times as long as wake-ups have lately been late, up to the 20 ms of a large ring. On a crowded machine, a burst that ends a lull can so overflow a small ring sooner.

**Test.** `only_an_idle_reader_on_a_crowded_machine_…`.

**On a busy machine** (J66) it still failed. An election takes four turns, and the next began after 0.8 to 1.6 s however slow those were. A keeper whose turns keep coming late now adds four of them to each wait for its peers, and four for each preferred member. With equal waits the votes split for 20 s.
A sound keeper still stands at once. `keepers_that_are_all_starved_keep_and_elect_leaders` shows it. With turns of 700 ms alerts stay late, since each takes many turns in a row.

The script failed even so, with a leader that answered nobody. Each tap probed all keepers and their relays five times a second, which came to 46,000 packets a second against 8,000 before the kill.
In a long wait, probes now slow down once more for each 32 taps, up to five times. That left 8,500, and all groups had leaders after 1.3 s (measured, one run). Beside 128 taps a leader can so be found 0.8 s later.
The test is `a_long_wait_has_fewer_probes_beside_many_taps`.
