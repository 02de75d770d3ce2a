# A keeper that restarts trims nothing for a lap, and fills its disk
**Found** on a slice of the day on real machines, and seen there twice. A keeper came back from a power loss with 5.3 GB of its 8.3 in use. 20 s later all its replicas stopped with "No space left on device", while the other keepers had 2.5 GB free.
Its disk had grown by just what it had written, 3.0 GB.

**Cause.** A log is trimmed only at a snapshot, and those wait in memory until the machine no longer needs the entries before them. A replica took one at the end of a turn. After a restart it applies its whole log in one turn, so its first snapshot lay at the
log's end. Nothing could go until the checkpoints had passed that, which takes a lap, and meanwhile it caught up at full speed.

**Fix.** Snapshots are taken between entries. Large ones, of which only 16 MiB may wait, are spread over the length of the log.

**Test.** `recovery::a_keeper_that_restarts_trims_its_logs_with_the_others` in the simulator.
