# A guesser under TLS hides by never closing, and hid by skipping the greeting (J50)
**Found by** reading, after the fixes to SSH and to sessions.

**Fixed.** On the ports for TLS only lengths were read, so a last flight with a login passed for one of TLS 1.2. The flight's first byte is now read there too, at no cost.
`a_login_that_follows_the_handshake_at_once_…` failed at 126 bytes.

**Failed attempts.** A session was judged only at its close. Two cures were built, and undone after their check.

| Tried | What its check found |
|---|---|
| Judge a session with retries after `flow.tcp_idle` of silence | That ended its reader, so one pause hid all later guesses. Left to try: read on afterwards. |
| Judge it at every ten delayed refusals | A client that is in and files 12 mails, at 1 s each, was named. |

**Fix.** Both are back, for a session whose tries have all had one reply. A client that is in has had another for its login or its folder. The reader goes on afterwards, and counts each try once.
A guesser that draws two different replies, or sends other commands between its tries, is still judged only at its close.

**Tests.** `retries_under_tls_are_judged_without_a_close` and `slow_commands_after_a_login_are_not`.

**The check of this fix** named an FTP client whose later replies were as long as the prompt for its password. They must now match the first try's.
A client whose login's reply is as long as those of its next 9 slow or 99 quick commands is still named, even if it then shows that it is in.

**Undone.** That client and a guesser show the same frames, up to the client's first other reply. 6cdc6deb spared it, and no count of tries or length of silence tells the two apart.
The old bug is the milder one: a server closes a session that does not log in, and its close judges the session too. So a session is again judged only at a close.
`commands_whose_replies_are_as_long_as_the_logins_…` failed before that, and `known_issue_tries_under_tls_…` pins the miss.
