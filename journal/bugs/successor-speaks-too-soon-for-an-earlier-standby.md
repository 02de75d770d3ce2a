# A standby's successor gave up its predecessor's frames
**Found by** a check of the upgrade from 0.5.0. The writer died at the switch and was back after 1 s. About 1.4 s of frames were missed, though the standby had them.

**Cause.** A standby of that release is no stream, and keeps its spool for 4 s more. Meanwhile its successor told the journal that it lacked those frames, so the writer passed the gap.

**Fix.** While an older process that the cluster does not know runs in its folder, a standby claims no lack and passes no gap, for at most 8 s.

**Still open.** The script then held 30 of 30 times, but lost 286 frames in a full run on a busy machine. That run was not traced further. The writer may have returned before the successor had joined, so that nobody answered for the standby.

**Test.** `upgrades/writer-dies-at-the-upgrade-* soon`
