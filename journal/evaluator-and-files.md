The evaluator and tables described here were replaced by [flat rule state](flat-rule-state.md).

# The evaluator, and reading files

## The problem
With running scores, a new flow costs about 60 steps of the evaluator and 3.5 table accesses. On the carrier's mix the rules took 115 ns
a packet in `detect`, 70 on workers and 50 on each replica of the store. Reading a file in small pages took 160 of ingress's 310.

Figures are ns a packet on a 32-core virtual machine with a load of 30 to 60, where one binary varies by a fifth. Only those in one row compare.

## The evaluator
A third of the steps were guards, and most of those asked for the protocol or the address family.

| Idea | Result |
|---|---|
| **Code for each of TCP and UDP over each family, and the reference queues its events** | `detect` on the carrier's mix, user time: 498, 416 and 360 before; 434, 318 and 358 after. Compiling the rules takes 3 ms more. |
| **A list of ports is asked by the low byte first** | The search fell from 7% of the rules' time to 3%. |
| **A shard's tables are swept each second,** not four times | Sweeps were 7% of a worker on the real flows. |
| A shard queues its events too ("Queue a shard's events too…", reverted) | 74 and 69 against 69 and 68. Waiting for tables fell from 20 to 9, but each guard ran twice, which took the steps from 26 to 41. |
| Skipping successes whose partition holds nothing of that client | Not built. A success already costs one look-up that finds nothing, and with a window of 15 minutes most /24s hold some miss. |
| One row for each key, or machine code for the rules | Not built. The steps are a third of the rules' time, and the rest waits for memory. A code generator would be a second evaluator. |

## Files in small pages
A C loop over 1.5 GB, touching each frame's headers:

| Method | CPU | Wall |
|---|---|---|
| `read`, as now | 191-201 | the same |
| Mapping, with prefetches | 146-169 | the same |
| `O_DIRECT` | 48-53 | 370-1,137 |

`O_DIRECT` would meet the floors on files, and we did not take it. It reads again from the disk what is already in memory, so a cached
file takes two to five times as long. A replay at 2 Mpps needs 1.8 GB/s, more than this disk always gives, and the keepers' syncs wait
behind those reads. In a virtual machine part of its gain is only the host's CPU.

In ingress itself, on the default mix and the real flows, three runs each:

| | default | real |
|---|---|---|
| As it is | 266-316 | 352-376 |
| Small pages mapped too | 272-288 | 338-366 |
| A digest of each frame's first 128 bytes | 262-284 | 314-366 |
| Both | 266-282 | 276-352 |

Each is worth 4 to 8%, inside the spread, and nothing on a live tap. Mapping lost on an earlier kernel, and the short digest would be a third kind
of stored identity that no longer tells every byte. Neither was kept.

The short cut of the decoder now passes any VLAN tags and MPLS labels. The general decoder took 13 on the carrier's mix.
