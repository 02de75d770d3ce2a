# The history's settings misled
**Found by** the check of the operator's tools of 0.7.0, and its repeat.

**How it showed.** An archiver that could not start made every `seine up` fail, even with `--history off`. `--history 14d` put an earlier size back to its default, and deleted records. That default was a tenth of the wrong disk. `to` in a config started from the working folder. A restore across machines ignored `--history`. Nothing said that `--history off` leaves the records for good.

**Cause.** `up` treated an archiver as it does a keeper, and built its command line from the flags alone. The config did not know the type of `to`. The restore lacked a conflict.

**Fix.** `up` warns of such an archiver and goes on. A size stays until another is given, and the first is a tenth of the history's own disk. The path starts from the file's folder, and the restore refuses the flag. `--history off` names the folder that is left.

**Cost.** An archive that a relative `to` made in the working folder must be moved, or named in full.

**Tests.** `history/archiver-that-cannot-start-bars-up.py`, `history/longer-history-deletes-its-records.py`, `history/archive-in-a-config-*` and `history/restore-across-machines-*`.
