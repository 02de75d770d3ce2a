# Cases of live taps failed beside others
**Found by** repeating the cases of `record` and `live` on a crowded machine, some with syncs of up to 15 ms.

**It showed** most in `taps/any-never-counts-*` and `taps/few-hidden-*`, which failed in about a quarter of their runs there. `taps/tap-that-starts-*` failed once in 67,
`record/new-tap-ends-*` once in 30, and `delay/spool-probe-*`, `record/election-restarts-*`, `record/second-dead-tap-*` and `overload/small-batch-ms-*` now and then in runs of the whole list.

**Cause.** Linux has one lock for the interfaces of all network namespaces, and a tap's watcher takes it several times in each look. Other cases hold it while they make and delete links.
A plain question about a link then waited for up to 1.7 s. Hidden frames are counted exactly only after [25 looks](j22-few-hidden-frames.md), so they were counted after the scripts had read the status.
`few-hidden-*` failed in 5 of 5 runs in which such questions waited for over half of the time, and in 3 of 19 others. The other cases judge a delay with less than 2 s to spare, which a busy disk or busy cores use up.

**Fix.** These cases run one at a time, after the others. So does `record/link-down-passes-*`, since a watcher that waits also learns late of a link's fall. No script changed.

**Cost.** CI takes 4 minutes longer.

**What remains.** On a host that holds that lock for seconds, a tap counts hidden frames late, and can [pass a flap](link-down-passes-a-standby.md).

## A container's link
`verdicts/any-with-containers-*` hung once. It sent a link to a container 0.2 s after its start, when that had no namespace yet, so the container waited for the link without end.
It now waits for the namespace, as does `taps/ring-change-*`, which had slept for 0.5 s.
