# Taps that waited for an absent one filled the keepers' disks
- **Found by** the check of the core. With 600 MiB free and one tap paused for 11 s, three busy taps filled every keeper's disk, and all alerts stopped for good. 0.4.0 has it.
- **Cause.** A source's credit was bounded by memory alone. The disks stopped sources only while checkpoints were under way, and none is taken while time stands.
- **Fix.** The sources' credits together are at most half of what is free on the disks, so they take a third of it at most. It is the bound that memory already used.
- **Cost.** With less disk than twice the credits, taps spool sooner and files read less far ahead.
- **Why the simulator missed it.** Its disks report a set amount of room, which writes do not use up. That is still so.
- **Test.** `core/absent-tap-fills-the-keepers-disks.py`, which fails without the fix. The disks now peak at 177 MiB.
