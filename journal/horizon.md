# Who says how far the merge has come

## The problem
Workers must agree on which sources exist before a time, and in which order ties between them break, or a replay could
differ from the first run. The starting design had workers merge up to the least promise that they saw in the journals,
under a horizon in control that only bounded them.

## Options
These were weighed on paper; only the last was built.

1. **Workers watch every journal, and control leases time ahead.** Control is off the packet path. But a lease is ahead
   of the merged time, so a tap that joins loses the frames in between as `late`. A file at full speed outruns any lease
   that is measured in wall time, and needs a second way to extend it. Each worker node also holds a long poll on each
   journal, and runs a round whenever any of them answers.
2. **The horizon is the merged time.** Journal leaders tell control their promises, control commits the least, and that
   commit is the workers' only signal. It carries each source's count of batches, so a pull is a plain read with a known
   end, and a source with nothing new costs no pull. The price is one more commit on the path, and control's elections
   stall alerts, as every other group's do.

## What the second gave
- One place sets the pace of rounds: 20 ms, plus 0.12 ms for each worker node. At 990 nodes the median alert took 0.21 s,
  the same as with 8 nodes, and control's thread used 13% of a core.
- Paced and live sources end their batches on one grid of packet time. Otherwise four sources would move the least
  promise four times a batch, and each move is a round for every node.
- Joining, ranking by name and changing rules are all "from the horizon on", with no further protocol.

## Left out
Striping one source over several journals. At 6 to 7 journal bytes a packet, one ingress thread at its top rate of about
10 Mpps writes 70 MB/s, which is far below one disk. It would also make "accepted" a matter of several groups.
