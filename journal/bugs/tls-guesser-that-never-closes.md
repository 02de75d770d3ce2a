# A guesser under TLS hid by never closing, or by skipping the greeting (J50)
**Found by** reading, after the fixes to SSH and to sessions.

| Cause | Fix | Test |
|---|---|---|
| A session was judged only at its close. | One with retries is also judged after `flow.tcp_idle` of silence, and at every ten delayed refusals. | `retries_under_tls_are_judged_without_a_close`, which failed with `[]` |
| On the ports for TLS only lengths were read, so a last flight with a login passed for one of TLS 1.2. | The flight's first byte is read there too. | `a_login_that_follows_the_handshake_at_once_…`, which failed at 126 bytes |

One try and silence are the frames of a client that is in and idle. Endless tries that are refused at once are those of one that repeats a command.

**Cost.** A timer for each reply of a session with retries.
