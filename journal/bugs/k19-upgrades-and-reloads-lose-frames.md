# K19: a slow upgrade lost frames, and SIGHUP killed an ingress that had a file
**Found by** the checks of live taps and of the operator's tools.

**It showed** as 0.1 to 0.2 s of frames missed when the keepers were away for over 4 s in a switch, and as an ingress that died of SIGHUP.

**Cause.** A successor showed its build before it captured, and its predecessor then ended at once. With a file, no handler was installed.

**Fix.** A tap shows its build once all interfaces are open and it has captured for 0.5 s. That also mends upgrades from earlier releases.
Every ingress with a tap reloads. The successor takes only the taps, and the old process finishes the files.

**Cost.** After a switch, an ingress that was not reloaded ends up to 0.5 s later.

**Tests.** `a_reload_beside_a_file_hands_over_the_tap` in `crates/seine/tests/cluster/reload.rs`, `a_build_shows_only_when_told_to` in
`crates/ingress/src/host/builds.rs`, and `testing/bugs/upgrades/slow-upgrade-loses-frames.py`.

**A lead that was no bug.** A tap with `--wait` ran on for 30 s after SIGTERM while its journal had no quorum. That flag asks for it. In a trial it said why it waited, went on capturing,
and exited with 0 within 2 s of the keepers' return, with all 1,794 frames accepted.
