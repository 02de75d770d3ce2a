# Bytes that Seine had left out put honest clients on the block list
**Found by** the check of real traffic on 0.7.0 (`verdicts/honest-redis-client-*`, `honest-mail-sender-*`, `long-token-*`, `lossy-mirror-*`, `hello-in-several-records-*` and `one-lost-frame-*`).

**How it showed.** A Redis client that pipelines, a mail with the word "user" at a segment's start, a long token, a hello in several records, and LDAP behind a lossy mirror each raised a proved `tcp_evasion`.
One lost bind of an application with 20 typos among 400 logins raised `guess_succeeded`, with severity 1, a victim and a block. 0.6.0 named none of them.

**Cause.** A reader that needs a byte which thinning has omitted raises the anomaly `omitted`. Two rules took that for the client's own act, though Seine had chosen the bytes, or the mirror had lost them.
Each reader guessed whether a login was at stake, and all six cases were wrong guesses.

**Fix.** No guess can be good enough to block on, so the rules no longer rest on it.
- `tcp_evasion` counts `omitted` only from a client whose own port is one of TLS, and never as proof. The first build counted none, and a tester then guessed and broke in from port 443 with no alert at all (`verdicts/hidden-guesser-*`).
- The hidden form of `guess_succeeded` needs a client that the server has let in nowhere within the window. It is always `spoofable`, so it blocks nobody. An anomaly that anybody can forge, such as that of spliced fragments, does not raise it.
- The anomaly is itself `spoofable` once the connection has had a gap, and for a hole where a message of HTTP should start. A replay of real captures with a tenth of their frames lost had shown that a guesser who never got in still had the hidden alert.

To excuse the six cases one by one was rejected: the seventh would have blocked somebody too.

**Cost.** A client that pads its logins is no longer named for the padding alone. So at a server in clear on a port of TLS, one that cuts each sign of a login across bulk raises only anomalies (`verdicts/hidden-guesser-* cut`). A lossy mirror gives an honest client the same ones. A guesser with an account of its own at that server no longer gets the hidden alert. Each pair with a good login has one more value in its shard.

**Tests.** The six scripts, and `bytes_that_were_not_read_prove_nothing_against_a_client` in `crates/rules/tests/guessing.rs`.
