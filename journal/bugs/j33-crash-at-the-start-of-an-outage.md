# J33: a crash at the start of an outage lost up to a second
**Found by** the check of recorded faults. A scan came 0.3 s before the crash, and was counted as `missed`.

**Cause.** A chunk went to the disk only once it had waited for 0.7 s.

**Fix.** After a lost connection, chunks go there at once. A cut or a pause gives no such sign, and keeps the 0.7 s.

**What remains.** The open chunk and the ring die with the process, and hold up to 0.3 s. So `live/crash-without-standby-loses-frames.py outage` held in 5 runs of 8.
Writing every chunk at once was tried, and held in 4 of 6. Only a standby has those frames.

**Test.** `a_crash_just_after_the_keepers_costs_only_the_frames_of_the_open_chunk`.
