# A ring lost its holder when its interface went, or its hook gave way
**Found by** reading, after the rings of ended processes could be read. The second half was a known issue.

**Cause.** Only a socket's ring that another replaced stayed with its holder until it was spooled. A crash just after any other change lost the old ring's last frames.

**Fix.** Every ring that stops stays held until its frames are spooled. A hook is detached, and its holder keeps only the memory.

**Tests.** `taps/crash-just-after-a-change-*`.
