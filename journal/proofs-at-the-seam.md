# Proofs at the seam
It follows [the cut in time](cutting-in-time.md), and ends [the seeds that failed](eleven-failed-seeds.md) after it. [Fresh ones](#the-last-sweep) still fail.

## The problem
About one fresh seed in 2,000 failed, and the README had three rows on takeovers. I first looked for one simpler design, and found none:

| Idea | Why not |
|---|---|
| The journal keeps every hash of the last 2.25 s | It takes 4 to 8 bytes a frame, and 180 MB of ledger at 10 Mpps. |
| An invertible sketch in place of edge and sums | Its start is as blurred as a sum's, and it measures no lag. |
| Sums that are weighted by a ramp in time, which jitter hardly moves | By arithmetic they find a held frame amid any order. They need 32 sums for each frame. Not built. |
| Search 30 s of the spool for a mark that is dated apart | That is 2 s of reading at 3 Mpps, after each reboot in an outage, while the ring fills. |

So the cut stays, and each of its guesses became a proof or a listed gap. The code grew again.

## The seeds
Each was traced on the commit where it failed. The first five are those of 9e6bf6eb, and still failed on faf34aa5.

| Seed | Checker | Cause | Cure | Pinned by |
|---|---|---|---|---|
| 5200006247, 5100040552, 6100003768 | `AppliedOnce`, `Vigilant` | The mark's ring had drops that it had yet to list. The heir sent those of the last 25 ms after later frames, with false times, and listed a gap even if it had made up all. | Drops before the mark's last frame stay lost, so `AppliedOnce` is as strict as before 9e6bf6eb. If a sum from before the drops agrees, there is no gap. | `drops_are_made_up_only_if_…` |
| 7200000179 | `RefusalsCounted` | A new leader discounts a tap's count by 4% of the time since its last batch. With no batch that was 4% of 57 years, so time stepped back by 3.5 s. | The session's start counts as a batch. An heir also looks for the whole edge further on than any mirror is late. | `a_tap_carries_the_time_through_…`, `a_capture_that_is_dated_further_apart_…` |
| 5200000801 | `Whole` | The checker's. Both captures were 1.6 s old, and 0.3 s apart. A burst that is replayed once leaves the same captures, so the gap is right. | The checker allows it only while no frame can have told the lag, and only if every frame is accepted. | `a_takeover_before_any_frame_has_told_…` |
| 5200005631 | `Vigilant` | The checker's, by my reading. Time had gone on without an unheard tap, but its frames came 0.3 s apart, which the checker took for no absence. | A new session after such a silence counts as time away. | None |
| 6100005488 | `Whole` | A leader whose own clock is wrong goes by readings that are some milliseconds old. It moved a right clock by 4 ms. | Its answer says how old they may be. | `a_right_clock_keeps_its_stamps_…` |
| 6300001450 | `Converges` | Beside full memory, a backlog of empty chunks was sent at 1.3 times real time. | Silence waits for no memory. | `a_silent_backlog_waits_…` |
| 6310001322 | `OnTime` | My own: a young successor had measured no lag, so its heir waited for a proof. | It inherits the lags of its port. | `a_writer_that_has_just_succeeded_…` |
| 6330003116 | `RefusalsCounted` | With no lag known, an earlier mirror's refusals just before a silent mark were in no count. | They count, beside a gap. | `a_loss_just_before_a_silent_mark_…` |
| 6330000234 | `Bounded` | The simulator's. A tap that has never heard its cluster cuts batches of the default size, and the limit follows the small tuning. | Three seeds in four start their taps with that size. The fourth allows the default. | None |
| 6500005909 | `OnTime` | My own again: the young writer had taken over from another port. | Its marks tell the lag by which it did. | `so_does_one_that_has_just_taken_…` |
| 6500006750 | `RefusalsCounted` | An heir's refusals were dated microseconds before the mark, and the other mirror got them after it. 102 frames were in no count. | Refusals in the last 25 ms list a gap. | `refusals_that_end_just_before_…` |
| 6330003627 | `OnTime` | A calm alert took 1.02 s, as partitions and journals were reshaped just before the taps ended. | **Not traced** | None |

| Sweep | Seeds | Failed |
|---|---|---|
| faf34aa5, ended early | Most of 10,000 from 6,100,000,000 | 2 |
| Four drafts, each ended early | Several thousand with live taps | 5 |
| c68ea4a5 | 10,000 from 6,500,000,000 | 2 |
| 75a46ea7 | 10,000 from 6,600,000,000 | 5 |

`taps_catch_up_with_clocks_that_have_leapt_…` failed in 2 draws of 24. After the traffic, a status that did not yet show a tap's end had the simulator start it again, and that gap was rightly listed.
The test now counts blindness until the tap has ended, and passed in all 24.

## The last sweep
These five fail on 75a46ea7.

| Seed | Checker | What is known |
|---|---|---|
| 6600009729 | `Converges` | A file and no tap. Partitions are reshaped three times, all keepers lose power, and then all machines. One partition then finds its state malformed, for good. The simulator had repeated a frame of `Command::Copy` and cut it short, and `add_copy` took 1,338 of the image's 2,455 bytes. It uses the checksum only to tell images apart. TLS lets no cut frame through, but the check should be there, and in `Bands::take_part` too. |
| 6600007554 | `SameAlerts` | A storm on two taps. One alert of `count_flows` is missing. The last tap was quiet as it stopped, so its end lay at the horizon itself, and that nanosecond waits 0.5 s for a tap that may start. The status's `end_ns` left it out, so the simulator judged 0.27 s after the stop, and `ingest --wait` would have returned too. **Fixed**, and pinned by `a_quiet_tap_that_stops_…`. |
| 6600008025 | `OnTime` | An overload of a file that sheds, with a reshape. An alert took 14.08 s, where 14 are allowed. |
| 6600005785 | `OnTime` | Calm, 1.39 s. Partitions are being reshaped as the input ends, a keeper is retired, and two of them change their leaders twice. |
| 6600008580 | `OnTime` | Calm, 2.01 s. Three writers in a row are too young to measure a lag, so the heir of the last waits for its proof. **Fixed:** such a writer keeps its turn until it has told the lag. `so_does_the_last_of_several_young_ones` pins it. |

## The rows
| Row | Change | What is left |
|---|---|---|
| A loop at a takeover by a young capture | Two places decided whether two sightings are of one frame, each with its own hole. Both now ask `Witness::is_no_later_twin_of`, both ways. | A lag under 50 ms is believed with no proof. |
| A short hole in the writer's mirror | A second pace: after a second with no pause of 25 ms, one of 75 ms waits for the standby's word, wherever it lies in a batch. | Shorter holes. A machine's stall looks the same, and would cost a takeover each time. |
| A frame that is held up between two mirrors | Sums that differ now list a gap there too. Where they tell nothing, three frames of the edge that fit badly do. | One or two frames, if the mirrors swap frames just where the sums begin. A mirror that loses frames now costs a gap at a takeover. |
| A pair's first alerts took 4 s | A writer makes way once its mark tells the lag, not after 4.5 s. With a writer 1.5 s late, no simulated alert takes over 2.81 s at any age of the pair, which is that mirror's own delay. | |
| `late-mirror-*` failed under load | An offer that was withdrawn at once barred the next for 4.5 s, which fits the one failure whose delays were printed. The bar is now twice as long as the offer lasted. | That failure was not reproduced. The script held in 11 runs of 11 beside a load of 50 to 100. |
| Close wild stamps | A quarter as many frames as came before must bear a jump out, and the silence in doubt shrinks as the file grows. The public captures' last jumps have 0.42 to 5.6 times as many. | Pipes, and files that are a fifth wild |

**What failed.** The scene of young pairs showed a loss that I had not looked for: a writer made way for a burst before any lag was known, and its heir gave the first scan up. It now waits until the seam is clear.
With the faster pace, a standby gave the tap back to a mirror that was still silent. It now requires each pace that it keeps itself.

## The checkers' excuses
Nineteen were switched off in turn, on the 4,000 or so seeds with live taps of one sweep. Only one was used, once. That shows little, since each was added for one seed in many thousands.
Two went because their causes are gone: a first frame that is stamped too early, and a leap of time in any storm.

## The simulator's cost
A process keeps its last four programs, so ten simulators pushed each other's out, and compiled all the time. Each thread now keeps its own.
The same 100 seeds on ten threads took 100 and 112 s of CPU before, and 45 and 46 s after. The rest of its profile is flat.

## The tap's state
`TapIngress` had 59 fields, which eight files changed. It has 22, and nine of them keep their own private. Sixty seeds took the same 2,017,763 turns before and after.

## Sweeps with the grant
| Build | Seeds | Failed |
|---|---|---|
| a6c39c89, with the new reading of padding | 3,000 from 7,100,000,000 | 0 |
| 504472a5 | 2,500 from 7,200,000,000 | 2 |

In both a takeover lists a gap that it cannot rule out, no frame is lost there, and `Vigilant` finds an event withheld.

| Seed | Cause |
|---|---|
| 7200000091 | The standby is 0.3 s late and takes over a source that is 0.9 s old, so no frame has told the lag. That gap is a stated limit. The checker excuses 0.3 s from its start, and the event's wait reached back only to its end. The checker was left as it is. |
| 7200000602 | The writer's spool is full, and its ring drops frames at the mark. The standby has them, but began 0.16 s before the mark, so it had no sum from before the drops, and listed drops of no length and no count. **Fixed:** there is no gap either if the edge lists each frame that the heir passes over since the drops may have begun. With that change the seed passes on 504472a5, and `a_capture_that_is_too_young_for_any_sum_…` pins it. |

## Sweeps before 0.7.0
The aim was 10,000 seeds, and a load of 100 to 400 allowed 9,400. They are spread over the three kinds of seed.

| Build | Seeds | Failed |
|---|---|---|
| 9f7cb68f | 1,500 each from 731,100,000, 1,731,100,000 and 2,731,100,000 | 1 |
| f39ca6e03, with the proof by the edge | 3,000, from 842,200,000, 1,842,200,000, 2,842,200,000 and 2,942,200,000 | 1 |
| The same, with the cure of that one | 1,900, from 953,300,000, 1,953,300,000 and 2,953,300,000 | 0 |

| Seed | Cause | Cure |
|---|---|---|
| 2731100323 | An incident lacks one attempt. Both files end amid refused frames, so by my reading no end is noted, the last seal moves no horizon, and no round flushes. | f39ca6e03 notes such ends. That redrew the seed, so it was not replayed. |
| 842200152 | `AppliedOnce`. An ingress restarts amid slow links, and dates its frames 109 ms late. The wire has only repeats then, so the heir goes by the lag of 0 that the mark has for its port, which is that of its predecessor. It listed a gap, and doubled frames. | A lag that no frame bears out is given up if any frame is in doubt. The heir then starts where it is surely later, which can cost 2.25 s of frames in a listed gap. The seed passes on that build, and `a_lag_that_is_only_told_…` pins it. |

**What failed.** To give that lag up only where the sums differ did not mend the seed: at the next mark they told nothing, and 11 frames were in doubt.
**What is left.** If the wire's loops all repeat after about the clock's error, the wrong lag fits without any doubt. In a unit test that doubled 55 frames at 2 of 32 errors. The mark should name the capture that a lag was measured for, which changes its format.

The property tests passed under fresh seeds: those of `capture` and `net` under 200, `console` under 500, `batch` under 192 and `forward` under 52.
