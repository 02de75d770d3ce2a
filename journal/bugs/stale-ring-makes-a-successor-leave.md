# A stale ring made the new ingress leave instead of the old one
**Found by** the tester of the way in. A tap was moved back to the port on which it had once crashed, and the new process exited with 0 after 0.2 s.

**Cause.** The later of two captures is the successor, and an adopted ring's capture begins at its bookmark.

**Fix.** Ingresses compare when their processes began. A ring no longer grows stale either, since an ingress on any port claims it.

**Tests.** `taps/stale-ring-*`.
