# A history that was turned off went on
**Found by** the check of the operator's tools of 0.7.0, and its repeat.

**How it showed.** An archiver that followed an upgrade turned it on again. And while a tap was away, `--off` said that it was off, but the other taps' flows were recorded until that tap returned.

**Cause.** Each archiver asked for the history at each start. The end was a change of rules, which waits until every source ships what they need.

**Fix.** Control remembers that an operator has ended it, and an archiver only offers it. `seine archive --on` turns it on again. An end needs nothing of any source, so it starts at once. If other rules already wait for a source, it waits with them, and so does the command.

**Cost.** A script that starts an archiver to turn the history on again must now run `--on`.

**Tests.** `history/upgrade-turns-the-flow-history-on-again.py` and `history/history-goes-on-recording-*`. `history/restore-turns-the-flow-history-on-again.py` still fails, since a backup does not hold the end.
