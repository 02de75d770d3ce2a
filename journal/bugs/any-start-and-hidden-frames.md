# `-i any` died at its start, and never counted hidden frames
**Found by** the check of the clients.

**Causes.** An interface that went while the capture began failed the first reading of the counters, which later readings forgive. And loopback's flag for merging turned the audit off,
though loopback merges nothing.

**Fix.** Both readings share one rule, and loopback is left out. It costs nothing.

**Tests.** `taps/any-dies-*` and `taps/any-never-*`.
