# A server could have its visitors blocked
**Found by** a tester of 0.7.0 (`verdicts/server-has-its-visitors-blocked.py`).

**How it showed.** A server answered one GET, or one delivery of mail, with 25 refusals of logins. Its visitor got a proved `password_guessing`, and was blocked.

**Cause.** A refusal that only a login gets counts without its request, so that a client cannot disguise that. After a handshake it also counted as proved, though the client had done nothing that Seine had read.

**Fix.** A verdict without its request is `spoofable`. It still counts, and blocks nobody.

A tester of that fix found two faults, both in Telnet, to which any line is a password. Off its ports its client is not read, so a guesser there was no longer blocked (`verdicts/telnet-guesser-*`). And on port 2323 a browser's requests passed for typed passwords (`verdicts/web-page-*`).
Its verdict is now proved if the client has answered the server and no other protocol knows its bytes.
That let a guesser escape by typing `USER root` first (`a_guesser_at_telnets_own_port_is_proved_…`). So on port 23, which browsers refuse, other protocols do not count, as in 0.7.0. On other ports that guesser is named and not blocked.

**Not fixed.** A server can still pass a client of an unread protocol off as one of Telnet.

**Cost.** A guesser that disguises all its requests is named and not blocked. A visitor of such a server is named too, as unproved.

**Tests.** The script, and `a_refusal_that_no_request_has_asked_for_proves_nothing_against_the_client`.
