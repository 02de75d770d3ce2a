# After a restore, a forwarder's provisional alerts stay open (open)
**Found by** the check of taps and receivers: 20 had no saved alert and no withdrawal 70 s after the restore.

**Cause.** The restored cluster does not know them, and the forwarder keeps only a cursor.

**Not tried.** The forwarder would have to store its open alerts, and match them with the saved log, since the stream carries no confirmations.

**Test.** `restores/restore-leaves-provisional-alerts-open-for-ever.py`.
