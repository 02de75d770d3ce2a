# A disk that was full for 4 s made a majority wait for a dead keeper
**Found by** the check of the keepers.

**How it showed.** Nothing was accepted or saved long after the disk had room again.

**Cause.** Any disk error wiped the memo, so that a failing replica would stay to answer a peer that had rebooted. It then rejoined as after a reboot itself.

**Fix.** The memo stays, since nothing was sent that rests on the failed write. It notes the failure, and the next run only answers until its disk takes a trial write.

**Test.** `memos::a_majority_goes_on_once_a_full_disk_has_room_again`.
