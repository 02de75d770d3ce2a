# A reload in an outage lost frames if the keepers' clocks had been set back
**Found by** the tester of the way in. In one round of three the successor was 3 s behind, and 350 to 1,150 frames were missed. 0.6.0 had it.

**Cause.** A new leader tells the time once it has heard every tap, and any ingress of a tap would do. A successor that has counted nothing was heard before its predecessor.

**Fix.** A tap is heard once one of its ingresses has counted, or all of its open streams have spoken. **Cost.** A tap whose only ingress has lost both its process and its spool waits up to 2 s for the time after an election.

**Tests.** `taps/reload-in-an-outage-under-*`.
