# A tap on an `ifb` counted every frame as dropped
**Found by** the tester of the way in. All 11,280 frames were accepted, as many counted as `kernel_drops`, and those withheld the misses of all 42 scanners. 0.6.0 had it.

**Cause.** In the kernel's `ifb.c`, `ifb_xmit` counts each frame as received, and the tasklet that passes it on counts it as sent. A capture sees it once, as sent. The audit trusted the count of every kind but a bond's and a team's.

**Fix.** An `ifb`'s received frames count as its sent ones, and so do those of `nlmon`, whose driver does the same. The audit now trusts only cards and a list of kinds. That list is from memory of their drivers, and from the tester's runs on macvlan, macvtap, VXLAN, tap and tun. **Cost.** Frames that are hidden on another kind of interface are not counted.

**Tests.** `taps/ifb-counts-*`.
