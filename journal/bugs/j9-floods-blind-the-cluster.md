# J9, J50 and J51: a flood fills the memory, and every source is refused
**Found by** the trials of floods and memory limits. Under `--memory 256MiB`, a million forged frames in 20 s hide all five sweeps that another tap shows just after.

**No exact detector survives every flood.** Take n lone SYNs from different sources within one window. Any of these sources may go on to one try short of the threshold,
and whether it must then be named depends on whether its first SYN was seen. So any two sets of sources need different states, and memory grows with n.
A lone fragment is worse, since every byte of it may be needed. Waiting frees nothing, because state expires in packet time. Only state on disk would remove the kind.

**The argument does not excuse these sizes.** A source, target, port and time need some 20 bytes.

| Flood | Frames accepted, of a million | Room for each |
|---|---|---|
| SYNs | 799,964 | about 70 bytes of a keeper's 56 MiB |
| SYNs from one /64 | 285,394 | about 200 bytes, if the same share is what fills |
| fragments of 200 bytes | 361,558 | 648 bytes on a worker node, of which 448 are overhead |

Nor does it excuse refusing frames that would add no state, or one prefix loading a single partition (J51, not measured again).

**Mended.** `frames_refused` was only "at risk", though attacks in those frames are missed. It is now a failure, and it and `memory_full` say that attacks are missed and why.
Test: `frames_that_go_uninspected_are_a_failure_and_no_risk`. That refusals end once the state has expired already held: `a_flood_fills_memory_and_is_refused_until_its_state_has_expired`.

**Mended: fragments passed `--memory`.** Lone fragments of 8 bytes took worker nodes to 281 MiB of 256. Each had a tree for its pieces, whose first node is 400 bytes and was not counted.
The pieces are now a sorted queue, which is stored as the tree was, and the peak is 176 MiB. A piece in the middle of 8,000 others now moves half of them. Test: the script with `fragments small`.

**Open.** The room for a SYN, and the single partition. `overload/forged-syns-blind-the-cluster.py` shows the first, also with `subnet`. Its `fragments` case has no fix in memory: their bytes alone
are 200 MB, and the worker nodes have 112 MiB each. For SYNs, a keeper's state could have a third of its memory and not a quarter, which would pass this one script and move the wall by a third.
That was not done, since a keeper in [recovery](k43-keeper-passes-memory-in-recovery.md) already takes three quarters of its limit.
