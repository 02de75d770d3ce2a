# J12 and N21: a change of rules cost a ClientHello
**Found by** the random comparison across two changes of rules, which had been made to skip these flows. Without its exemptions 56 of 20,000 cases
differed. `verdicts/rule-change-loses-a-client-hello.py` shows it on a cluster.

**Causes.**
- On a port of TLS a source looked only at directions that it *watched*, and whether it watched one was decided by the rules at its SYN.
  From client port 80 the direction was not watched, and became invisible once that port was no longer read.
- A flow opened its readers at any data while either direction's start was awaited. A worker does not get all data, so it could open them later than
  the reference, under other rules. It then found logins that the reference did not (seed 5022).

**Fix.** Watches are [gone](j11-sources-ship-what-they-doubt.md). Data opens a flow's readers only if its own direction's start is known, or a port or
a probe asks for it.

**Test.** `a_reader_that_rules_drop_and_take_up_again_changes_no_answer`, which now skips nothing.

**Left.** One of 60,000 cases differs (40450). Its hello goes to port 80 in segments of 3 bytes, and is held for HTTP's sake when that reader is dropped. Both
find the name, the worker 2 ms later. A protocol that new rules add cannot have the bytes from before them, so logins that are under way then stay unread,
in the reference too.
