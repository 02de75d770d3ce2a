Some of what this leaves open has [since been fixed](../late-taps-and-leaps.md).

# One interface passed for another mirror, and `any` was never down
**Found by** the check of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| `-i any` gave up 2 s at a restart, in no count, once an interface had come or gone. | A capture was known by the series of its count, a hash of interface indexes. | A mark also names its *port*: the boot, the namespace and the name. A count of `any` says which earlier series it goes on from, since a new interface counts from 0. |
| A standby on the writer's interface lost frames when that was made anew. | Each notices the link's changes at its own time, so control moved the source to the one that seemed up. | Control gives both the writer's link. If the writer dies just then, the seam is a listed gap. |
| With `any`, honest hosts were named while the replies' link was down. | `any` was up if one link was, and `lo` always is. A bond had the same fault. | Open |

**Tried, and undone.** Each link that only receives had to have a carrier. The check of that fix found that a container's first frame made it such a link, so that its end hid 39 of 84 scanners,
and one dead side link barred every reload. That was worse than the bug. `*/any-with-*` shows it.

**Cost.** Each mark has 9 bytes more, and up to 72 more for `any`.

**What remains.** A deleted interface takes its count with it, so a gap across a deletion has none.

**Tests.** `an_interface_whose_count_begins_anew_is_still_the_same_one`, `any_keeps_its_name_and_its_count_as_interfaces_come`, `taps/any-restart-*` and `taps/standby-loses-*`. `taps/any-misses-*` is expected to fail.
