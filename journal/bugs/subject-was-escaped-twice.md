# `subject` held the record's escapes
- **Found by** the check of clients. A rule that remembered an alert's `subject` never found it equal to the `user` `CORP\alice`, and one that passed it on escaped it twice. 0.4.0 has it.
- **Cause.** A handler of an alert was given the printed subject.
- **Fix.** It is unescaped first. Rules that 0.4.0 stored keep the escapes until they are applied again, since the check of this fix saw the upgrade's replay save an alert under both spellings (`upgrades/upgrade-doubles-an-alert-*`).
- **Cost.** Such a chained alert has another key now, so it can come once more in the window in which the rules are applied.
- **Test.** `delivery/subject-of-an-alert-is-escaped-twice.py`, which fails without the fix.
