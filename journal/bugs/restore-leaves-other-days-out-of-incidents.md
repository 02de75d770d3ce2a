# After a restore, a day that the backup lacked was left out of its incidents (open in part)
**Found by** the check of restores, on real processes.

**How it showed.** 6cdc6deb, with retention, had read Monday and Wednesday. After a restore, Tuesday's alerts counted in no incident. With all three days ingested, they were not saved.

**Cause and fix.** They passed for repeats, by [a guess that is now undone](file-ingested-after-a-restore-saves-dropped-alerts-again.md).

**What is left.** With all three days, Wednesday's dropped alerts are saved a second time, as that file explains. And an older capture gives a restored incident the `first_seen` of its alert, not of its first attempt,
since `Part::add` goes by the alert's time. 6cdc6deb does so too. No fix of that was tried.

**Test.** `restores/restore-leaves-other-days-out-of-incidents.py`. With `all` or `earlier`, it is expected to fail.
