# J15: a Telnet login hid later guesses
**Found by** the check of known issues: a guest runs `login` and tries passwords for `root`.

**Cause.** The reader stopped at the first success, so that the prompts of `su` and `ssh` would not count.

**Fix.** It goes on, and starts a further login only where the client answers a prompt for a user. A shell's prompt or a verdict ends that.

**Cost.** Telnet sessions are read to their end. They were shipped already. A login from there to a third host counts at this server.

**Test.** `a_session_can_log_in_again_but_its_other_prompts_are_no_logins` in `crates/protocols/tests/protocols/telnet.rs`.
