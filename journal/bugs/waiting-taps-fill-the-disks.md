# Taps that waited for an absent one filled the keepers' disks
- **Found by** the check of the core. With 600 MiB free and one tap paused for 11 s, three busy taps filled every keeper's disk, and all alerts stopped for good. 0.4.0 has it.
- **Cause.** A source's credit was bounded by memory alone. The disks stopped sources only while checkpoints were under way, and none is taken while time stands.
- **Fix.** A source that waits for another stops writing, as on full disks, once it has used its even share of half of what is free.
- **Tried first** (a41c978e). That share bounded every credit. Its check found that 80 quiet taps then capped a busy one's rate with no fault (`overload/quiet-taps-starve-*`), and that a pipe with `--shed` still filled the disks (`overload/shedding-pipe-beside-*`).
- **Cost.** With little disk, taps that wait spool sooner, and files read less far ahead.
- **What the fix broke.** Its second check found that a run with `--more --shed` never returns once it has used its share, and says that the cluster is down (`overload/shedding-run-with-more-*`). A pipe that is stopped then drops the frames that it holds, which were never confirmed.
  Taking such a source for held, so that its run fails, did not end the wait by itself, since its last batch was kept back too. It now drops what it has not sent, which the next run reads again. The fix stays, since full disks stop all alerts for good.
- **Not covered.** What the sources write in the first 2.25 s must fit the reserve.
- **Why the simulator missed it.** Its disks report a set amount of room, which writes do not use up. That is still so.
- **Test.** `overload/absent-tap-fills-the-keepers-disks.py`, which fails without the fix.
