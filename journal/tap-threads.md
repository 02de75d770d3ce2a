The lanes that this describes are deleted: see [parts](parts-of-a-tap.md).

# A busy tap: bursts, and threads that divide it by shard

## The problem
The live recorder gave the encoder one frame at a time, and one thread read each interface. At about 200 ns a frame that ends near
5 Mpps, so a 100 Gbps port had to be split by hand.

## The design
The capture [merges its processors' rings](capture-lanes.md) into one stream. Only the work is spread, and by shard:

1. The tap's thread dates a run of up to 32,768 frames.
2. All threads hash a part of the run, and find each frame's shard and shedding group.
3. The tap's thread refuses what must be shed, numbers equal times, and reassembles tunnels' fragments.
4. Each thread encodes the frames of its range of shards, with a thinner of its own.

There is still one row of chunks, so counts, marks, takeovers and shedding needed no change. These were weighed on paper:

| Option | Why not |
|---|---|
| An encoder for each receive queue | A card may send a direction's fragments, or a tunnel's flows, to other queues, so thinning would depend on the card. Each shard would get a slice from each queue, and a mark would need a tail for each. |
| The kernel's program picks a ring by address pair | It cannot open tunnels, so two rings would write one shard. |
| A thread for each stage | The thinner alone is a third of the work, so it ends at 3x. |
| A fixed number of lanes, from the link's speed or the queues | Step 2 decodes each frame a second time, which every quiet tap would pay. A veth pair also claims 10 Gbps. |
| A new lane starts with an empty thinner | It then ships more for five minutes, just when the tap is busiest. So it copies the table, and the other half's entries expire. |

Lanes double after four full turns in a row ([more at low rates](small-loads.md)) that each took over half of the time they read. They never merge again, since two tables cannot,
but a reader that has just caught up runs them all by itself.
The simulator starts its taps with one, two or four lanes.

## Measured
On an 8-core virtual machine, five cores could offer 5.36 Mpps of small datagrams over a veth pair. In 60 s all 321 million were accepted, by four threads.
The tap's own thread took 37 ns a frame, which bounds a tap near 27 Mpps, and the others 173 ns in all. About 45 of those went to switching and
yielding, since senders, cluster and threads shared the cores.

No machine at hand could offer 10 Mpps. So a stopped ingress's ring was filled with 11 to 12 million frames, which four threads then drained at 9.1, 9.1 and 9.6 Mpps.
They used only 2.1 cores, because the steps take turns and each wakes the threads anew. To merge the next run while this one is encoded should gain most.

On a machine with a load of 37 on 32 cores, 7% of 3.6 Mpps were dropped. The senders came in surges there, and each step waits for its slowest thread.
A later build there took 4.5 Mpps for 60 s with no loss, at a load of 83 and with a raised priority.

At 1 Mpps of the young carrier mix, in turns on one machine, the process took 231, 207 and 220 ns a frame, and 0.3.0's took 308, 344 and 337.
That is 1.5x, where the floor was 2x.

## What did not make one thread cheaper
Live, on the carrier mix at 1 Mpps, on an 8-core virtual machine whose speed drifted by 20% between runs. So the second table's variants took turns
each second within one process, four times each. Figures are ns a frame for the whole process.

| Separate runs, of 512 frames | |
|---|---|
| Hash all, prefetching ahead, and then encode (kept) | 193 |
| The same in pieces of 128 | 215 |
| Encode first, and hash the warm lines | 228 |

| Turns in one process | Mean | Range |
|---|---|---|
| As kept, with a rest of 20 ms between reads | 240 | 231-249 |
| Pieces of 128 | 240 | 238-241 |
| Encode first, with the hash's third line prefetched too | 258 | 235-288 |
| Prefetch 24 frames ahead, and not 64 | 250 | 227-264 |
| Non-temporal prefetches, to keep frames from pushing the tables out | 248 | 243-251 |
| Read the encoder's 500 KB of tables through after each rest | 233 | 220-248 |
| A rest of 50 ms | 226 | 202-253 |
| A rest of 5 ms; of 2 ms | 286; 301 | 271-297; 283-317 |

My guess was that cold tables cost 20 to 40 ns. Only the rest matters beyond the noise: a wake-up costs about 0.3 ms in all, or 15 ns a frame.
Hashing long and short frames apart, to spare a branch, changed nothing (22.7 against 23.7 ns). Both tables were measured with that loop,
and the plain one, which prefetches 16 frames ahead, was kept.

Of 193 ns, the encoder's vector stages and writing take 63, the thinner about 45, the hash 23, the merge 19, the kernel 15, and dating, copies and
sealing the rest. The hash costs 21 to 25 ns even on warm lines. It is a chain of 19 rotations and additions that cannot change, since stored marks hold it.
A writer could do without most hashes if it could never again be the one that looks for a mark, but a tap that is left behind can.
