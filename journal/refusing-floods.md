How a flood is refused for lack of time was replaced by [a grant](a-grant-for-floods.md).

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
Four causes of the peak of 1,186 MiB were found by reading, and each was changed. Their shares are not known. With all four, that flood on four full cores took a keeper to 804 MiB in 45 s.
It was refused from 2 s on, none of 808 attacks was missed, and the slowest alert took 8.8 s.

| Cause | Change |
|---|---|
| Fast worker nodes ran ahead of a slow one without limit, and their updates waited in the partitions. | Each has a credit, from the room that state leaves. Charging those updates would come too late, since a partition reports nothing while it waits. |
| With a limit of 1 GiB or more, the allocator kept freed memory for a minute. | It gives it back from three quarters of the limit. |
| A flood was judged by the next 2 s, however far behind the cluster was. | For a file or pipe with `--shed`, the time that is not yet applied counts too. Other sources have a credit. |
| Incidents were not charged. | They are, by the count of alerts, but never below a quarter for state, since they do not expire. |

Memory that filled with no flood to blame cost every source alike. Now those whose new flows explain an even share of the state lose all by 106%, and the others begin at 110%. With no gap between the two,
and a limit of 8 MiB, an innocent source in the simulator still lost 2,703 frames. With the gap it lost 1,000 at 16 MiB, and none at 20, 24 or 28 MiB. So state that grows by a tenth of the limit before control's figures show it can still cost every source.

## A small keeper
`overload/reshapes-pass-the-memory-limit.py` pauses each node during reshapes under a flood, with `--memory 330MiB`. I had guessed at waiting updates. But `heaptrack` showed a peak of 100 MiB
in a keeper whose allocator held 284. A keeper has a thread for each replica, and mimalloc gives each thread a page for each size, which one block keeps resident.

| Change | The largest keeper's peak in MiB, each run |
|---|---|
| None | 371 |
| The four changes above | 369, 373 |
| And giving freed memory back near the limit | 393 |
| Or collecting each thread's pages 50 times as often | 351 |
| Or a page of its own for each block from 64 KiB on | 330, and 390 with no delay before a purge |
| The last two together | 314, 344 |
| Or one heap of the C library for all threads' blocks from 8 KiB on | 305, 278 |
| **The same from 1 KiB on** | 266 |

## Floods in a model of a carrier
The model is a hundredth of a carrier: 620 kpps of honest traffic, a flood of 100 kpps, and keepers of 1,056 MiB. These are single runs of optimised builds without LTO, on four cores of a machine at a load of 50 to 75.
No run missed a planted attack, and where the flood had a tap of its own, no honest frame was refused. The table has the slowest alert, and when the flood began to be refused.

| Flood | On its own tap, 100 s | On the honest tap, 100 s | Five times the rate, 50 s |
|---|---|---|---|
| SYNs at one victim | 5.6 s | **18.9 s**, and 1.1 s alone | 3.4 s, refused from 16 s |
| SYNs at a /16 | 5.9 s | **22.7 s**, and 0.9 s alone | 2.7 s, from 10 s |
| SYNs from one /64 | 1.8 s | 2.5 s | 2.7 s, from 15 s |
| Reflected datagrams at a /16 | 1.0 s | 1.7 s | 2.3 s, from 12 s |
| DNS queries of real bots | 1.8 s | 1.4 s | 7.1 s, from 10 s |
| Forged DNS queries | 6.1 s, **refused from 19 s** | 8.8 s, **from 6 s** | [Above](#keeping-a-keeper-to-its-limit) |
| Reflected fragments | 0.6 s | 1.4 s | |
| The same, with a tenth lost | 2.7 s, **from 29 s** | **17.4 s, from 65 s** | |

The first two columns are of 4f78e0e0, and ran at the same time on the same cores. The runs that were alone, and the last column, are of ac457e33. In those, no keeper passed 831 MiB.
With 1 Mpps from one /64, none of 808 attacks was missed, and the slowest alert took 6.2 s. But four cores lacked the time for it, and **22 million of its frames were refused**.

The aim was to refuse no flood at 100 kpps, and two kinds miss it. On the honest tap, the queries were refused for lack of time. The fragments were refused for lack of memory, though the workers' state was
at little over half of its limit. The likely cause is that the census counts each fragment as if it stayed, while only those of incomplete datagrams do.
