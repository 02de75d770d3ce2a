# K33: guessing in IMAPS, MySQL and SMTPS was missed
**Found by** the checks of known issues and of field use, with real clients and servers. There were three causes.

| Capture | Cause | Fix |
|---|---|---|
| hydra at Dovecot | 40 tries in 16 sessions. Up to three tries in a session counted as one, since a stale client goes through three mechanisms. | Tries with as many prompts and about the same length are by one mechanism, and each counts (`alike_tries`). Passwords of one length need that too, so differing sizes would not do. |
| MySQL, TLS 1.3 | In 6 of 30 sessions the last flight and the login came to 318 bytes, which is a flight of TLS 1.2. | A second hello, or the flight's first byte where TLS starts inside a protocol, shows TLS 1.3. |
| smtplib at aiosmtpd | The prompt for the user is as long as a refusal, and made a fifth reply. | What answers a bare `AUTH LOGIN`, `PLAIN` or `CRAM-MD5` is a prompt, and all such are one reply. That also follows CRAM-MD5 when it is tried twice. A limit of five replies would make small pipelined mails look refused. |

**Siblings.** 31 new captures: hydra by four mechanisms at Dovecot's IMAP and POP3, MySQL's client, and smtplib in four ways, the last two under TLS 1.2 and 1.3.
Of 20 guessers, 15 were named before and all are now. The 11 honest clients are spared as before.

**Cost.** A client that sends a stale password three times by one mechanism is named if it polls every 18 s or faster. A saved session has three more numbers, and older ones still load.

**Left.** Another command between two tries has the lengths of a login and a poll. On the ports for TLS only lengths are shipped, so a client that does not await the greeting can still pass for TLS 1.2.

**Tests.** `tries_by_one_mechanism_are_alike_and_those_by_three_are_not`, `a_login_that_follows_the_handshake_at_once_counts_whatever_their_length` and
`the_prompts_of_smtp_are_one_reply_and_end_no_guessing` in `crates/protocols/tests/protocols/encrypted.rs`, and `each_try_by_one_mechanism_counts` in `crates/rules/tests/searches.rs`.
