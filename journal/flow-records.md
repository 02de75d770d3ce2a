# Flow records that cost nothing until they are wanted
A [record](../docs/history.md#records) must be a function of the packets, count a packet once however many taps show it, and cost nothing while no history or rule wants it.
The alternatives below were weighed on paper, and not built.

## Where the counts live
| Option | Why not, or why |
|---|---|
| In the flow table | Every flow would be larger, or the table would have two layouts. Its flows also end when detection is done with them, which depends on the rules. |
| From the rules' events | They have no packets or bytes. |
| **A table of its own, `crates/records`** | Chosen. It takes 128 bytes for each open flow and a second look-up for each series of packets, and only while it is wanted. Turning it on changes no flow, so it can change no alert. |

## How lengths reach the workers
The journal has no IP length, since no rule read one. A field in each packet's record would have changed every slice, and with it every walk over one. A *gauge* is a word of four bytes for each packet, in a column
before the slice: the length, and a hash to know copies by. The slice's own bytes stay the same, and with no gauges the column is absent.

Names go in notes beside that column, and ingress finds them. The events that have names depend on what the rules read, and so would the records. The price is that a name which two segments part is missed.

An ingress that has yet to hear its cluster writes no gauges. At first it always did, but with the history off a spool then refused frames that had fitted. Now its chunks are encoded again from their
whole frames. Where it has had to give those up, the packets count with no bytes and no names, and a gap says so.

## Copies
Most flows show on one source with one TTL, and need no memory of their packets. The shard logs the hashes of the last 250 ms without an index, and looks through them only for a flow that shows on a second source or with
a second TTL. Two equal packets in one place count twice, since a sender that repeats itself shows the same frames, and tshark counts them too.

## Against tshark
`flow_records_have_the_counts_that_tshark_finds` compares the packets and IP bytes of each conversation and direction in the 44 public captures. They are equal in 40, of which two with fragments are compared without ports.
Three others differ by one frame each, which Seine leaves out for its timestamp before it counts anything. In the last, tshark counts the fragments of a GTP tunnel, and Seine the packets inside.

## The cost
The aim was at most a quarter more CPU for the whole cluster. [The manual](../docs/history.md#cost-and-speed) has the method, and [later runs](the-historys-figures.md) follow these. All runs used one trace for each mix, on a machine with a load of 40 to 250.

| Build | Carrier mix: on against off | Default mix |
|---|---|---|
| The first | 1.458, with only the history's cluster under `perf`; 1.256 and 1.256, with both under it | Not run |
| With gauges copied at a fixed size and loaded ahead, and a log of copies that is trimmed without being read | 1.251, 1.251, 1.252 | 1.212, 1.210, 1.193 |

So the carrier mix misses the aim by a hair, and those three changes gained nothing that these runs can tell from noise. Of its 320 ns more, workers take 160 and the archiver 90, which is 1.3 µs a record.
In a profile of the first build, no function of the workers' share had over 15 ns. The largest were the trimming of the log, the wheel's lists and copies of memory.
