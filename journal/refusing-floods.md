# Refusing a flood and nothing else

## The problem
One full node made every source refuse every frame. Forged SYNs filled the store in half a minute, so a flood at one victim hid all attacks.
A keeper gave the store a quarter of its memory, and was charged for replicas that held nothing. All updates of a /64 went to one partition.

## What to refuse
| Weighed on paper | Why not |
|---|---|
| Refuse at the limit | A flood's state stays for a minute, so honest traffic would have no room. Floods stop at 80%. |
| Refuse the largest contributor while memory is high | After the flood that is honest traffic. A set is refused only if it alone would soon fill what is left. |
| A description alone, such as SYNs to a prefix | It cannot tell forged ACKs from open connections. |
| A filter with state, which the reference runs again | Its every detail would become a format. Receipts list the spared frames instead. |
| Refuse each flow's first packet | It needs memory for the whole flood, and sending twice defeats it. |
| Sample frames | Every short honest flow looks new. A shard's slice is a sample of whole pairs, and is there already. |
| Find floods on the workers | They are behind just when it matters. |

Two guesses were wrong. Refusals first began at 75% of the limit whatever the rate, and fast floods passed 100% before control's figures showed them. Ingress now looks 2 s ahead.
And with three fifths of 256 MiB for state, a keeper in recovery reached its limit. With 144 MiB set aside first, it peaked at 173 MiB.

## One network
Five built-in rules on contacts loaded the partitions of one /64 and its /48. Those on hosts now route by the whole address. Those on networks cannot, and workers cannot add up a
clamped score. But they can drop repeats exactly, so these rules count one miss a second for each service. IPv4 keeps its route by /24, where a flood at one service soon has only repeats,
and a second route would double the updates of honest traffic. On a generated trace of 4,367 alerts, no alert's key changed.

## Figures
Single runs of an optimised debug build, on four cores of a busy machine.

| Run | Result |
|---|---|
| 620 kpps of honest traffic and 500 kpps of forged SYNs on one source, 45 s, keepers of 1,056 MiB, with the first thresholds | Refused from 11 s into the flood. None of 808 attacks missed, and the slowest alert took 1.14 s. |
| 200 kpps and 1 Mpps from one /64, 25 s, 8 partitions | Nothing refused, none of 355 attacks missed, and the keepers used 0.7, 0.5 and 0.4 cores. The slowest alert took 3.08 s, with all cores full. |
| 620 kpps and 500 kpps of forged DNS queries, 35 s, keepers of 1,056 MiB | None of 606 attacks missed, and the slowest alert took 6.5 s. **A keeper peaked at 1,186 MiB.** |
| The same with all 32 cores | None missed, 0.95 s, and a peak of 953 MiB. Refused from 6 s into the flood. |
| The same, with half of a keeper's memory for state instead of two thirds | None missed, 0.82 s, and a peak of 646 MiB. Refused from 4 s. |

So the limit is passed only while the cluster lags, probably by updates that wait, which nothing charges. A smaller share would only hide that, and was not taken.

[Typed rows](typed-rows.md) and [refusing at the head](refusing-at-the-head.md) came after this.

## Keeping a keeper to its limit
**Not in the product.** These changes were part of c36f765e, which [was taken out](refusing-at-the-head.md#why-it-was-taken-out) for another reason.

Four causes of the peak of 1,186 MiB were found by reading, and each was changed. That run was not repeated, so their shares are not known.

| Cause | Change |
|---|---|
| Fast worker nodes ran ahead of a slow one without limit, and their updates waited in the partitions. | Each has a credit, from the room that state leaves. Charging those updates would come too late, since a partition reports nothing while it waits. |
| With a limit of 1 GiB or more, the allocator kept freed memory for a minute. | It gives it back from three quarters of the limit. |
| A flood was judged by the next 2 s, however far behind the cluster was. | For a file or pipe with `--shed`, the time that is not yet applied counts too. Other sources have a credit. |
| Incidents were not charged. | They are, by the count of alerts, but never below a quarter for state, since they do not expire. |

Memory that filled with no flood to blame cost every source alike. In that commit, those whose new flows explain an even share of the state lose all by 106%, and the others begin at 110%. With no gap between the two,
and a limit of 8 MiB, an innocent source in the simulator still lost 2,703 frames. With the gap it lost 1,000 at 16 MiB, and none at 20, 24 or 28 MiB. So state that grows by a tenth of the limit before control's figures show it can still cost every source.
