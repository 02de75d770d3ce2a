The grant was [replaced by a trial](hold-then-refuse.md).

How much of a rationed flood is taken was [replaced](slow-nodes-and-steady-samples.md#a-rationed-flood).

# A grant that neither a fault nor its own growth upsets
**Problem.** [The first grant](a-grant-for-floods.md) made three things worse than 0.6.0. It refused bursts that a cluster could make up. A worker's fault made it refuse a steady scanner for 24 s.
And it grew until a worker was saturated, after which shards moved for a minute. A day at full size then showed that one slow tap made 63 others refuse 3,690M frames, and that blind spots took 60% of the workers' time.

Figures are single runs of the throttled [scale model](../testing/scale/README.md), in release builds, on four cores of a machine whose load was 20 to 130. They show the kind of change.

## Lag cannot tell a flood from a fault
| Option | Verdict |
|---|---|
| Classify each lag by its cause | Control learns of a paused or starved node only after the lag has begun. Kept only to stop measuring. |
| Take the speed of the catch-up for the capacity | With a flood refused, the backlog is of cheap frames, so the grant would swing. Not built. |
| **Lag takes back nothing that has been saved on time** | Chosen. Only 0.8 s that are lost with no fault in sight end that. Ingress makes such traffic pay from 8 s, and gives it all back with the backlog's end. |

- A floor at what has fitted lets a flood creep up by its tolerance each second. So it holds the grant and never raises it.
- A new leader that measured for 0.5 s, amid a spool's backlog, granted 177,000 for a flood of 192,000. It now waits for 1.6 s of calm, and the sources keep their last grant meanwhile.

## Bursts
A burst and a flood are alike in their first second, so no rule keeps both all frames of one and the 2 s of the other. The line is now drawn by size.
Up to 83,000 flows a second on an idle cluster, and 60,000 from one host on any, are treated as in 0.6.0: they pay only after a real backlog, and the frames from before it only at the last moment.
The first grant dropped its least value as soon as the burst had made the workers busy. Idleness is now judged by the time without floods.

The burst of 4 s in 200 flows lost frames only from a file. It is no surge, and would have been saved over 12.5 s late, from where a file is refused as plain overload. A tap keeps it whole.

Sources that count upwards left the prefix of their set within a second, and then passed for usual traffic. A set now widens to follow them.

## How much of a flood to take
Half of the room bought nothing: a sample names a scanner as well, and the rest of the room is needed at the next checkpoint. A flood that is refused in part now gets only what leaves the wait near the usual.
A SYN counts as 24 frames, not 11: in the model it cost workers 3 to 4 µs, beside 0.2 µs for an honest frame.

The model of a queue, `w / (w + 0.12)`, was wrong too. Each stage takes a batch in one go, so the wait is linear in the work, and a stage is full once its part is a batch long.

## Shards that moved back and forth
A node that was 1 s behind, and holding its ground, lost three quarters of its shards, because the others said 10 to 35% busy. A throttled node says so at half load. The others were then saturated and cut in turn:
32 shards each became 13, 14, 51 and 50. The cut now goes by the node's own pace, and the others must have had time to spare for 5 s.

## One slow tap
A tap that had once kept frames back counted the age of all its frames as lag, and all beyond the horizon as its queue. While one slow machine held the horizon 14 s back, the law cut every share by 0.4 in each round.
Control now says when the horizon waits for a source that keeps nothing back, and the others then count only up to the horizon. In the scene, the sound tap lost 4,638 frames before and none after.

Counting only up to the horizon at all times would be simpler, but all taps except the last would then empty their spools in a real overload.

## The edge of an overload
On 8 taps, the refused groups went from 0 to 250 and back within 4 s, so none stayed whole for an attack. Starved workers save in bursts, and the law squared the noise of a rate of 2 s.
With the delay under control it now goes by the mean of 8 s. A share that control sets for all taps was not built.

## Blind spots
Each new spot was compared with all begun ones, on every shard: 128 times several thousand in each round at full size. They are now kept by flood and source, so a new one meets about ten.
One view for a whole node was not built, since checkpoints hold each shard's own.

## The onset
The first flooded batch cost 8 taps 1.3 s of CPU, and the horizon stood for as long. Nearly all was the first touch of fresh huge pages: two tables of 16 MB for each tap, and lists of a chunk's packets that grew by doubling.
The tables now start at 256 KB, and the lists are sized once and hold half as much.

## Figures
The limit is 1 s. Each worker node of the model also has a spike of about a second at its 57th and 117th second, with no flood too (0.9 s), which is not traced.

| Model | Build | Slowest alert | Other frames refused | Attacks missed |
|---|---|---|---|---|
| 8 Mpps | a6c39c89 | 1.4 s at the onset, 5.7 s later | 0 | 0 |
| | d6f82be7 | 2.9 s at the onset, at a load of 98, and 0.7 s later | 0 | 0 |
| | With little fresh memory | 0.7 s at the onset, 1.5 s at second 117 | 0 | 0 |
| 10 Mpps that moves | a6c39c89 | 15.9 s | 20.0M | 1,021 of 3,071 |
| | The new grant and the cut by pace. The sender stopped halfway, for no known reason. | 1.1 s at second 57 | 0 | 0 |
| | With little fresh memory | 0.5 s at the onset, 1.2 s at second 117 | 0 | 0 |

In the third run, 44% of the flood was let in for a while, since a throttled node's wait is flat until it is nearly full. A flood that cannot fit whole by the workers' measure now gets a quarter of that room.

| Overload of 1.5 times, where 43% may be refused | Refused | Slowest alert |
|---|---|---|
| a6c39c89 | 59% | 11.1 s |
| With the cut by pace alone | 59% | 16.4 s |
| With the steady edge | 47%, which says nothing | **92 s** |

That model holds each node to two thirds of what it used, but a stopped process needs more: before any refusal the nodes made 0.3 to 0.6 of the traffic. In the last run they had 0.12 cores,
a turn took over 8 s, and they were expelled in turn as spinning. So the steady edge is shown only in a unit test. No group was heavy in the first run, so shares of frames were shares of work, and the ration still counts frames.

A captured tap under a flood of 0.5 Mpps, with 85 to 87% refused, took 201 ns for each frame with a6c39c89 and 148 with the gate in columns, at a load of over 200. That includes the accepted frames and the census. At a load of 25, side by side, a6c39c89 took 200 and 164 ns with 86 to 89% refused, and 6129b6d1 took 114 and 103 with 96%, so some of that gain is the smaller sample. The aim is 50.

With half-busy keepers and idle workers, 10 Mpps was let in whole after 27 s, and alerts took under 0.7 s for another 50. But its state grew for two minutes, and the set was no surge after one.
The model's RAM disk filled, and the run could not be judged. Untried: keep a set a surge for as long as the store grows, and bound the grant by the disks' room.

## A flood that lacked room
With the trials gone, a flood that was refused for memory never came in again, and `a_flood_fills_memory_and_is_refused_until_…` passed only by a stray frame. It now gets back the groups that take a quarter of the room. The test then held 20 times in 20.

`quiet-tap-sheds-on-time` needs a burst that puts the cluster 1 s behind, which the grant now prevented. A slower burst and one in few flows did not do it either, so its worker now runs at nice 17, not 10.
