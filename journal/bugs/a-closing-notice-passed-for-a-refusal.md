# A database's closing notice passed for a refusal
**Found by** a tester of 0.7.0, with `psql` under TLS (`verdicts/postgres-health-check-*`).

**How it showed.** A monitor that logged in every 5 s and said goodbye got a proved `encrypted_guessing`. 24 of 30 real sessions were short.

**Cause.** A database that refuses has the last word, so a session is long if the client has it. But the server's `close_notify` counted as a word.

**Fix.** It no longer does, as the client's never did. A server that refuses sends its error first. A tester of that fix found 7 of the 30 still short, since the client's own notice came last (`verdicts/health-check-with-both-*`). A goodbye that only a notice answers now counts wherever it lies.

**Cost.** None.

**Test.** The script.
