# `subject` held the record's escapes
- **Found by** the check of clients. A rule that remembered an alert's `subject` never found it equal to the `user` `CORP\alice`, and one that passed it on escaped it twice. 0.4.0 has it.
- **Cause.** A handler of an alert was given the printed subject.
- **Fix.** It is unescaped first.
- **Cost.** Such a chained alert has another key now, so it can come once more in the window of the upgrade.
- **Test.** `clients/subject-of-an-alert-is-escaped-twice.py`, which fails without the fix.
