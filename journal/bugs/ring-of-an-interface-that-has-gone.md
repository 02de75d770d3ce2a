# A ring whose interface had gone was adopted, or never found
**Found by** the tester of the way in. After the interface had visited another namespace, the next ingress adopted a socket that the kernel had unbound, and never got a frame. After it had been made anew, each old holder stayed for good with 1 GiB and unread frames.

**Cause.** Nothing asked whether a held ring was still fed, and a holder's address had the interface's index.

**Fix.** An address names only the tap. The held socket that keeps the port promiscuous tells which interface still feeds the ring. Only a ring on the tap's present interface is adopted, and any other is read and then dismissed.

**Tests.** `taps/adopted-socket-*` and `taps/holder-of-a-remade-*`.
