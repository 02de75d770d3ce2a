# A server could have its visitors blocked
**Found by** a tester of 0.7.0 (`verdicts/server-has-its-visitors-blocked.py`).

**How it showed.** A server answered one GET, or one delivery of mail, with 25 refusals of logins. Its visitor got a proved `password_guessing`, and was blocked.

**Cause.** A refusal that only a login gets counts without its request, so that a client cannot disguise that. After a handshake it also counted as proved, though the client had done nothing that Seine had read.

**Fix.** A verdict without its request is `spoofable`. It still counts, and blocks nobody.

**Cost.** A guesser that disguises all its requests is named and not blocked. A visitor of such a server is named too, as unproved.

**Tests.** The script, and `a_refusal_that_no_request_has_asked_for_proves_nothing_against_the_client`.
