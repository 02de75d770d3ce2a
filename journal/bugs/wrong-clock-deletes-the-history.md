# One archiver with a wrong clock deleted the whole history
**Found by** the check of the flow history of 0.7.0, with a clock that was a month ahead.

**Cause.** Retention trusted that machine's clock alone.

**Fix.** Control tells archivers the keepers' time. Files are deleted by the earlier of the two clocks. They are dated by the keepers' if several agree, and else by the later. At first it was always the later, which kept an only archiver's files for as long as its clock was ahead. No file is written or goes by age before the keepers are heard. On one machine both are the same clock, so a step forward against the uptime is doubted too. A doubt ends once it has lasted as long as the retention: all that was stored before it is then too old by any clock. So a clock that is behind does not keep personal data for good. The status names a clock that is over a minute out.

**Cost.** While a clock is wrong, records stay longer. A machine that boots with a clock far ahead looks just like a long outage, so for its first hour an archiver counts from the newest file's date. After that hour a whole cluster's wrong clock is believed: to doubt it for the whole retention would let an archiver that restarts often keep an idle archive for good.

**Test.** `history/archiver-with-a-wrong-clock-deletes-the-history.py`, `history/one-machines-wrong-clock-deletes-the-history.py`, `no_one_clock_brings_a_deletion_forward_or_puts_it_off_for_good`.

A later check restarted that machine once more, still ahead. The file that had been stored meanwhile vouched for the wrong clock, and the older ones went. So the files of an archive's last hour vouch for nothing if it has older ones. After any start, deletions and merges may now come an hour later (`history/restart-under-a-wrong-clock-deletes-the-history.py`).
