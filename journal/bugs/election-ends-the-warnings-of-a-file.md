# An election ends the warnings about a file that has been read
- **Found by** repeating the tests with slow syncs on a busy machine, where `a_tunnel_that_is_not_opened_is_named` failed. By hand, the warning was gone in 24 of 400 runs.
- **Cause.** Only the memory of control's leader holds `frames_undecoded`, `mirror_sampled` and `replies_unseen`, which show for a minute. A tap's traffic raises them again for the next leader, but an ended file does not.
  The tests met an election by chance: if the preferred keeper is 50 ms late, another wins the first one, and hands over about a second after `seine up` has returned.
- **The tests' fix.** `Lab::up` waits for such handovers. With the first election forced to go that way, the tests of these warnings failed 2 of 15 runs before, and none of 18 after.
- **Fixed** in format 6. Control commits the warnings, and a new leader shows them for 30 s. The test is `the_warning_about_a_file_outlasts_an_election`.
