# K32: a port check of a VNC server was named for guessing
**Found by** the check of field use, with TigerVNC, which locks out whoever connects five times without a login.

**Cause.** The lock-out's greeting was a failed login.

**Fix.** It is the event `login_put_off`, which `password_guessing` counts only for a pair with over three refused passwords. Dropping it would hide a guesser,
who is locked out after five tries. A failure with an empty password would count once for each server, and so name a monitor of 20.

**Cost.** Stored rules of earlier releases count no lock-outs until they are applied again.

**Tests.** `a_lock_out_of_vnc_judges_no_password` in `crates/protocols/tests/protocols/management.rs`, and
`a_client_that_is_put_off_guesses_if_it_was_refused_or_never_gets_in` in `crates/rules/tests/guessing.rs`.
