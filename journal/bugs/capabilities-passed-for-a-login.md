# A list of capabilities passed for a login
**Found by** a tester of 0.7.0, with Dovecot and curl (`verdicts/dovecots-capabilities-*`).

**How it showed.** Where a tap saw only the server, each guesser that asked for capabilities got a `suspect_login`, and the server was listed as broken into.

**Cause.** With no request to go by, any `OK` with the word "login" or "mailbox" was a success. Dovecot says "Pre-login capabilities listed", and Cyrus answers USER with "Name is a valid mailbox".

**Fix.** A success needs a phrase that says it, such as "logged in", "LOGIN completed" or "mailbox locked".

**Cost.** On such a tap, a success in other words is missed.

**Test.** The script, also with `pop3`.
