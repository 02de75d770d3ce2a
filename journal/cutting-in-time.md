# Standbys cut in time, and subtract one edge

## The problem
The takeover of [fa3be70e](takeover.md) counted frames on from a landmark. That needs both captures to hold their frames in one order, so it had grown
a tail to sort swapped neighbours, a second search for frames that a stalled processor held up, and special cases for young captures. Each fix had an edge:

| What went wrong | Why |
|---|---|
| A frame that was held up for over 0.2 s was doubled or lost. | The sums reached back two batches. |
| A mirror that swaps neighbours cost alerts in one run of six. | The count from a landmark was off by the swap. |
| A quick reboot gave up 2.25 s of frames that it had. | Any capture on a new interface might be a late mirror. |
| The next round of a burst passed for a late copy of it, with no gap. | Many different frames were taken for proof. |
| A takeover after repeated frames hid a second of scans. | No frame was unique, so there was no landmark. |

Worse, nothing compared two mirrors until one had to take over. A mirror that stopped with its link up kept the tap, a second link under one name passed
for a standby, and a writer sent its ring's drops though its standby had the frames. An ingress that reads one interface as several parts will have no order at all.

## The design
The seam is a time: the mark's, plus the lag of the heir's mirror. Near it stamps prove nothing, so the mark lists the frames of its last 50 ms, and the heir
strikes out one equal frame for each. [The cluster's page](../crates/cluster/README.md#where-another-stream-goes-on) has the cases. The ledger of streams, `Lack` and giving up are unchanged.

| Question | Chosen | Others, and why not |
|---|---|---|
| How late a standby may be | 2.25 s, as before, if steadily | A bound of 25 ms needs no measurement, but withdraws remote mirrors that work today. |
| Where the lag comes from | A sample of first sightings in the mark, and else the last lag that the streams measured, which the mark carries too | The edge alone: a quiet tap's is old, and amid equal frames it fits everywhere. The standby's memory alone: it is gone after a restart, and a spool is often sent by another process. |
| Where the edge ends | At the last frame, however old | At the mark's time: a mirror that stops amid a batch then has the rest of that batch count as settled. |
| The hash | The stored one of 32 bits | 48 bits cannot be compared with an earlier release's mark. A collision matters only between two frames within the jitter of the seam, which at 10 Mpps and 0.1 ms is about one takeover in 4,000, by arithmetic. |
| Equal frames | In doubt only if they lie across both ends of the edge, within the worst fit of their own hash | A doubt whenever the edge has equal frames would hide a second of scans at most takeovers, since many mirrors give each frame twice. |
| A lone tap | Still hashes, and has an edge of a hundredth of a batch, from 16 to 512 frames | With no edge, a successor that starts in an outage has nothing to subtract. With 50 ms in each of its small batches, a spool of 272 KiB refused 1,466 frames that had fitted. |
| How streams compare | One probe in each report to control, looked up in a table in memory | Comparing each edge with the spool decodes a chunk for each report, and searches 4.5 s of them once the mirrors differ. |
| A chunk with drops, or a silence | The writer holds it while a ready stream may have the frames, and makes way once that has read past it | As a gap, with `Lack`: that word is never taken back, so a stream whose link is down could pass over one that drops 1%. |
| Which silences wait | The first after a second with no pause | All: on a quiet tap, each alert would wait for the latest mirror. There the standby takes over afterwards, and redates. |
| A reboot | A capture that began after the mark, and shows none of its frames for 2.25 s, holds no copies | Knowing the machine: it may have two mirrors. |

Two parts of the old mechanism came back in a form that needs no order. The sample is chosen as landmarks were, but has no count after it. The sums are
since times, not since places. Without them a stall of 25 ms to 0.2 s, which fa3be70e survived, would double a frame in silence.

## What failed
- **A silent standby passed for a silent wire.** It had no frame near the mark, so its takeover was whole. The old code had the same hole. A mirror that should have seen the mark's last frame and did not is now a gap.
- **An entry from just before the heir's start struck a later twin** (seed 27 of a first draft: one frame of 189 lost, with no gap). An entry whose copy may be missing now reaches past the seam only as far as the measured jitter.
- **The sums took a keepalive for a stall.** One that lies across the start of each sum gives each the same surplus. Only a frame that comes once is now moved.
- **Two young captures took different rounds of a loop for one.** They measured a lag of -0.18 s for one of 1.1 s, and a later takeover doubled 320 frames (one of 900 fresh seeds). A young capture now waits 2.25 s for a probe to recur. An old one does not, so a young and earlier peer can still deceive it in a loop's first round.
- **A late writer cannot be found out at its first frame.** Until a frame has reached both, a silent writer may be late or the standby young, and a takeover would list a gap. So the first alerts of such a pair are still late.

## What it costs
- A young standby whose mirror is over 50 ms off, and which has yet to be measured, lists a gap where fa3be70e guessed right. That guess was the one which took a next round for a copy.
- When a busy link really falls silent, its last alerts wait for the standby's word, and so for its lag.
- When an earlier mirror takes over from a late writer, the frames by which it is ahead get one time. That was so at any such takeover, but now happens with no fault.
- Between two mirrors, a single frame that the writer's holds up for over 25 ms is found only if the sums agree otherwise. A mirror that does so often is named.

## Measured
Real processes, with an optimised debug build on four cores of a busy machine.

| Check | Result |
|---|---|
| The outside check's `standby_reordered` | Held in 21 runs of 21. It had broken about once in six. |
| Its other takeover cases, once each | All 15 that were run held. |
| The scripts of the overflowing ring, silent mirror, second link, late mirror and upgrade | Each held in 7 runs of 7. |
| A late writer's alerts, once its lag is known | Under 2 s, against 2.7 s on fa3be70e |

The code grew by about 700 lines, where it was meant to shrink by 600. Keeping late mirrors and stalled frames exact took back what the cut saves, and the comparison of mirrors is new.
The cost for each frame was not measured.

## A guard that was too wide
To take no twin for a late copy, a capture had to have watched for 2.25 s before a frame. That listed a needless gap after a silence, where a pair had shared only its first second.
It now needs to have begun 50 ms before the other saw the frame. The seed that showed the twin was not replayed with that, but its unit test is unchanged.
