Its guess was replaced by [opening every first fragment](tunnels-fragments-with-no-guess.md).

# A tunnel whose fragments pass different taps
**Problem.** A balancer hashes a first fragment by its ports, and the others by their addresses. No source then has the whole datagram, and only the first fragment shows the inner pair, which picks the shard.
Every full packet of such a tunnel was lost.

| Option | Outcome |
|---|---|
| Open the datagram in the outer pair's shard | Tried before. Small packets are not fragmented, so each flow would be split over two shards. |
| Shard a whole tunnel by its outer pair | Not built. A mirror's tunnel would be one shard, and the two directions of a flow need not share their tunnel ends. |
| Reassemble in the outer pair's shard, and hop to the inner pair's | Not built. Every shard would wait for all others in each round, so one that recovers would stop the rest. It ships the same bytes as the next option, less one copy. |
| Send the first fragment to the inner pair's shard, and show all shards the others | Built in 339ae11b, on the branch `tried/tunnel-join`. It is right, and costs too much. |
| **Open a first fragment alone, once its source has learned that the rest goes elsewhere** | Chosen. The bytes of the later fragments are a gap. |

## The join
A later fragment whose source has not seen the first is a *stray*. It also goes into one common slice of the batch, which every shard reads. No shard waits for another, and checkpoints and replays need no change.
Both `verdicts/tunnel-fragments-are-lost.py` and `verdicts/split-tunnel-hides-full-packets.py` then got their alerts, and in the second a cluster agreed with the reference.

These are single runs of 20,000 datagrams of noise, on a local cluster with 64 shards and a busy machine. The script is `rules/price-of-split-tunnels.py` on that branch. Each cell has before, chosen and joined.

| Traffic | Journal bytes a datagram | Workers' state, bytes a datagram | Workers' CPU, ms |
|---|---|---|---|
| Split VXLAN, of TLS records | 28, 34, 1,676 | 498, 500, 31,875 | 72, 37, 3,169 |
| A flood of strays of 1,400 bytes | 43, 43, 2,861 | 1,848, 1,848, 120,120 | 56, 67, 8,739 |
| A flood of strays of 50 bytes | 38, 38, 156 | 498, 498, 32,370 | 24, 32, 2,743 |

The last two columns overstate the design, since one table for each node could serve all its shards. But every node would still read every stray, so more nodes would not help.
The journal's bytes bind any exact design, the hop too. A stray of a UDP tunnel looks like one of reflected DNS, and may hold any bytes that a rule reads. So a common flood would be journaled at its full size,
which [thinning had just ended](opaque-segments.md). With a budget for strays, any flood would turn the join off, and a carrier's tunnel would exceed it alone.

## First fragments alone
All later fragments of a direction take one link. So a source that has had two first fragments within 30 s and no other, for 0.1 s, opens the next ones as if a snap length had cut them. Any later fragment ends that.
One first fragment may only have lost its rest, and a card's queues can put many ahead of theirs for a moment. The packets are thinned as usual, and nothing changes behind the source.

The first build found 40 of 40 ClientHellos, and no guesser: HTTP dropped a request whose headers a gap had cut. It now keeps the credentials that came before the gap.

What a source has learned is saved for a file, and not for a live tap, whose ingress encodes frames before it reaches any keeper. So a young one learns again, where the reference does not. A standby learns while it waits.
The opposite guess at a start would cut the packets of every tunnel that is not split. To need no guess, a source would have to hold all frames for 0.1 s behind each first fragment.

## IDs that come round
The tap of the later fragments holds those of all other links, and a busy tunnel uses each ID again within seconds. That tap's own first fragments then joined leftovers, and so did any after a lost frame.
Linux gives a datagram up after 64 other fragments from its sender, which takes a count for each sender. Here a new datagram ends those with the next 256 IDs that have waited for 0.1 s.
Plain datagrams are left alone, since an attacker picks their IDs and could end his own.

Both guesses [hid attacks on sound taps](bugs/split-tunnel-guesses-hide-whole-packets.md), and were narrowed.

**Still lost:** the bytes of the later fragments, a packet whose inner headers reach into them, the packets of that first 0.1 s, and split packets where a balancer sprays fragments at random.
