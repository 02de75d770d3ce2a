# A revoked token got its long poll's alerts, and tokens from a pipe ended after a second
**Found by** the check of the clients, as leads.

**Cause.** A request was admitted only at its start. And a pipe that is read again is empty, which revokes every token.

**Fix.** The answer is admitted again before it is sent. A pipe is read once.

**Test.** `access/revoked-token-*`.
