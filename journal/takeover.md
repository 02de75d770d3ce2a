Its search for the place was replaced: see [Standbys cut in time](cutting-in-time.md). Its catching up after a seam was deleted: a late mirror's delay is taken out of the stamps for as long as that mirror writes.

# Takeovers: prove the place, or list a gap

## The problem
0.2.0's new writer looked for the old one's last frame in its own capture and took the nearest match, or else cut by time.
With a standby whose mirror was 0.3 s late and a wire that repeated one frame, it doubled frames or dropped them uncounted.
Ten of about 25,000 simulator seeds did the same with no repeats at all. Most had two captures that overlapped on the wire but
not by their clocks, and so were joined with no look at their content. A quiet tap's handover waited 2 s for a frame that was
never going to come.

A spool that was recorded before its ingress knew the cluster's time was shifted by the clock error of whoever found it. One
such spool moved packet time an hour ahead, for good.

## Where a new writer goes on
A mark lists *landmarks*: frames that its capture saw only once in 4.5 s, each with the number of frames after it. A capture that
also saw one just once counts on from there. The last 16 to 1,024 hashes then check that place, and sort out neighbours that two
rings hold in different orders. These options were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Others, and why not |
|---|---|---|
| Who vouches that a frame is unique | Both captures | The new one alone must read 2 s past the mark before each handover, which breaks the healthy delay. |
| How a capture knows | It follows only the hashes under a limit, which moves to keep at most 4,096. A busy tap pays one comparison a frame. | An exact set holds 9 million hashes at 2 Mpps. A direct-mapped table calls colliding repeats unique. A Bloom filter fills up at high rates. The lowest few hashes of each chunk miss a rare frame in a long loop. |
| Which are listed | The newest four, and then one for each doubling of age | The newest alone can all recur just after the mark, as a retried scan does. |
| The first of several equal frames | Is no landmark | It would serve mirrors that send each frame twice. But a capture that began in the middle of a loop cannot tell a first. |
| Two captures of one interface | Landmarks, then stamps, then the interface's count, each checked against the last hashes | Some cards update their count late, and a corrected clock is tens of microseconds off. So the count goes first only where the two clocks differ. |
| A planned handover to another machine | Waits until the captures overlap by 4.5 s, while the old writer goes on | At once, a quiet tap has no frame in common and must list a gap. |
| Time while the place is unknown | Goes on, in batches that leave the mark alone, once no frame so far can be sent | Holding it delays every tap's alerts by 2 s. |

Following hashes was timed by itself on a busy machine, with at most 16,384 of them. It cost 1.6 ns a frame at 2 Mpps, 10 ns at 100 kpps,
and 6 to 8 ns where all frames recur. The middle figure is a fixed cost for each second, so I cut the number to a quarter.

Refused frames are now hashed too, which removed the mark's count of refusals after its last hash. The hash stays at 152 bytes,
because marks and spools of 0.2.0 hold it.

One wrong step: I first made a young capture wait 4.5 s before it trusted a landmark. A calm seed then had an alert 3.6 s late.
A twin does harm only within 2.25 s, so it is enough that either capture has watched for that long.

## Dating a spool
Each chunk says when its machine booted, by its capture's clock. Processes of one boot share the uptime, so the difference
between two such claims is exactly the shift. Dating by shared frames needs an overlap, which a crash does not leave.

For an earlier boot I first chose a shift for each chunk by itself. The simulator then sent two captures of one boot in the
wrong order. Next I gave a boot the latest of its claims that ended before this boot, and a seed doubled frames beside a standby. A boot
now has the date of a calibrated chunk. Without one, its clock counts only if all its captures agree, they end before this boot, and the
clock is right now. Giving up all such boots would lose a spool to every restart and power loss within one outage.

## No live source passes the keepers' clocks
A journal's leader proposes no live batch that ends over 0.4 s after the keepers' time. The check cannot be in `apply`, which has no
clock. Capping the horizon in control instead would leave the future frames in the journal, and the source stuck behind them.
The time that journals hear leaves out what taps have reached, and a lead starts only at 0.5 s, so a source cannot creep ahead either.

## What stays unproved
- A capture that began after a landmark's time needs a second one to agree, since a seed took a frame's only twin for it and lost 201
  frames. Two frames that both recur once, or one on an earlier mirror, can still deceive a capture that has only just begun.
- Counting on from a landmark across equal frames trusts that neither mirror left one out.
- In a loop of over 4,096 different frames only a share of the unique ones is followed, so a takeover may list a needless gap.
- A boot that began and ended within one outage is misdated if its clock was wrong throughout and is right after it, unless that clock
  puts it within another boot that the spool holds. Seed 7500444 had a boot 5 s early, and sent 262 frames before older ones. Such a boot's frames now count as missed.

## The jump in time at a seam
A whole takeover by a mirror that is 1.3 s late stamped the frames after the seam 1.3 s later. A handshake that straddled the seam then
looked unanswered, and two honest clients were named. On the replies' tap of a one-way pair it was every client that fell idle after its
handshake, 93 in 7 s, for as long as that standby wrote. At 0.5 s none was.

| Option | Verdict |
|---|---|
| A blind spot for other taps' handshakes at the seam | Tried, and did not help. |
| One for the tap's own tries | It would hide the scans of the second before. |
| Spread the jump, by letting time run faster after the seam | Built first. It mends the seam, but a one-way tap ends up out of step all the same. |
| Take the delay out of the stamps for good | Exact, but every tap's alerts wait as long, and each chunk is encoded twice. |
| Take it out, and catch up only on a two-way tap or from under 50 ms | Chosen. |

Time gains a quarter and not the whole, so that an answer within 0.8 s stays within the second. The delay is the median of three
landmarks, since a mirror that holds one frame back would otherwise shift a tap for good. Nothing new is stored: the distance from a
ledger's promise to its mark is the delay, so it outlasts a restart. It is lost when time goes on without the source.

A new writer used to let time pass while its own mirror was silent. The old one's last SYN could then time out before its answer had
reached the late mirror, so it now waits for as long as a landmark may come.

## What later sweeps found
- Each election of control restarted the 11 s wait for a silent writer, which made an alert 18 s late and once stalled a tap for 30 s.
  The wait now counts from the last settled frame, and only 4 s of it must pass under one leader.
- A standby that started 7 ms after both ingresses had been stopped took the source, and gave up 2.25 s of frames. It now leaves that
  time to an ingress on the old interface.
- A capture counts from 50 ms after its start, so a writer whose first chunk was shorter lost the source to a standby with no landmark.
- An ingress exited with a claim under way, which reopened the source and held all alerts for 11 s.
- A ring dropped the last three frames before the mark. The tail then lay three places off, and one of ten equal frames looked swapped
  and was sent twice. Amid losses, a place with a swap is now no proof.
- A standby counted its drops of frames that the old writer had delivered. A count that reaches back across a seam is now `null`.
- An earlier mirror's refusals between its seam and the old writer's time went uncounted. This showed only once the simulator had
  two-way taps: the generator's one-sided pairs had made nearly every tap count as one-way.
- Drops were dated by the start of the turn that counted them, which is too early if the process stalls in between. It named honest
  clients on a loaded machine. Dating them by the next turn hid the scans of a starved ingress, so each reading now has its own time.

Three things stay open. A frame that one capture counted as dropped and the next one delivers is in both counts, though it is analysed
once. Where most keepers' clocks go back by half an hour during a blackout, a tap can stay 10 s ahead of the cluster's time and close
that only slowly. And a worker that runs once in 0.6 s and pulls 300 bytes at a time is not found to be a straggler.

## A tail that lay a few frames off
A drill doubled one frame at an upgrade on one interface. The likely cause, which a test reproduces: the place by time or count was 10 to 13 frames
off, the search reached 9 past it, and the rule that spares a mirror's omissions passed the 1 to 4 frames that it had not found. On one interface with no loss,
each frame of the tail is now sought within 50 ms, and the place is taken from their median.

One case is left. A processor that stalls between the two captures' programs gives a frame to one of them late. If that stall spans the mark, and
began before the tail did, the frame is doubled or lost.

A stopped ingress also kept its end as a time of the cluster's. When its clock was then found to be an hour ahead, it captured for another hour. The end is now an uptime.
