# A counter that stood still hid a gap
**Found by** two testers. On an interface that `tc mirred ingress` feeds, a clean restart lost 600 frames and 20 scans, with no count and no gap.

**Cause.** Such frames move no counter of that interface. A gap takes its count from the interface, and one of 0 frames is no gap.

**Fix.** A capture that has had over an eighth more frames than its interface has counted gives its count a series of its own. No other capture can compare with that, so the gap is listed with no count. **Cost.** A card's count can be seconds late, so it is not judged.

**Tests.** `taps/restart-on-a-redirected-port-*`.
