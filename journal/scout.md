# Provisional alerts while a tap is away
One dead tap of 16 stopped every alert until somebody sealed it. Going on without it is no cure: in the run below, the sealed tap cost 988 of 2,121 planted
attacks, which sit exactly at their thresholds. So the exact run waits, and a disposable *scout* goes ahead.

## Options
Only the last was built. The others were weighed against the code.

| Option | For | Against |
|---|---|---|
| Go on, and rewind when the tap returns | No second state | All alerts stop for the replay, and saved ones would have to be taken back. |
| A second run with logs and checkpoints of its own | It survives crashes whole. | Every stored format and every trim needs a run's id. Its bugs can reach the only exact state. |
| Hand the state in memory to the scout | No copy | Each return of a flapping tap reloads everything, and a repair needs both states anyway. |
| **A copy in memory that may lose any part** | No vault or store logs anything of it. Nobody has to detect its failures. | Twice the memory. A crash in the wait resets counts, so the scout misses more. |

Its alerts are replicated all the same, in the alert log's group. If readers had to remember what to withdraw, a console that opens after a failover would show nothing.

Frames beyond a tap's own gap cannot enter the journal, since that would give the gap up. They go to the memory of the journal's leader, numbered by time, so a new leader needs
no state: what it lacks is a blind spot. They share their source's lane, which passes over them when they come again.

## Wrong guesses
- **That the other taps' frames reach the journal by themselves.** They run out of credit, so the scout has to return it, and the trigger goes by the clock.
- **That a scout may use all free memory.** The exact run must later take the same frames on top of the returning ones. In the simulator it reached 166% of its limit.
  A scout may now grow by a third of the room.
- **That a new copy can replay 14 s.** After a kill of everything it raised alerts 14.3 s late. It replays 10 s.
- **That retention can simply follow the map.** A replica that keeps all since its snapshot can begin in the middle of an instant, and saved one alert twice.
- **That a pool which grows only at the repair ends it soon.** In the simulator, two workers at 80% load grew to eight after a cut of 20 s. The moves first cost 10 s more,
  the scout was dropped after 14 s, and the saved alerts were still 7 s behind after 27 s. No frame was refused.

## Counts through a crash
A part that was lost used to leap over the wait. A shard now replays it, and the store drops the updates that it has. A store's new leader needs every shard to replay, so
control starts a new scout. Both are bounded by the frames that the pool is planned to take in 10 s, since all provisional alerts pause meanwhile.

In the simulator, 30 s into a wait, no alert of the reference went untold after a kill or a move of a worker, a kill of a store's leader, or a kill of everything. Where the
replay did not fit, a partition's loss cost 70 of 6,872. Only a second copy or checkpoints would save those, which the first table weighs.

## Growing in the wait
The pool now plans for both runs on all taps as soon as one is missing. In the simulator, with 32 shards, two workers at 80% load and a cut of 20 s:

| It grows to eight | Worst delay | Delay 17 s after the return | After 30 s |
|---|---|---|---|
| At the return | 26 s | 17 s | 12 s |
| In the wait | 22 s | 4 s | 2 s |

The rest is two hot shards, which both runs must take on one worker each.

## Runs
Each ran once, in an optimised debug build, with everything on four cores of a busy machine.

| Taps | Fault | Longest pause | Attacks of the hole named in 14 s | In the end |
|---|---|---|---|---|
| 16, 40 kpps | One cut for 60 s | 10.1 s | 709 of 1,285 | None missed |
| 16, 40 kpps | One killed, and sealed after 60 s | 10.2 s | 591 of 1,285 | 988 of 2,121 missed |
| 16, 20 kpps | One cut for 60 s. A worker, a keeper and then all nodes are killed, and all again in the repair. | 10.2 s | 651 of 1,285 | None missed, none left open |
| 128, 10 kpps | One cut for 30 s of each minute, three times | 10.1 s | | None missed. Repairs took 8.5, 10.8 and 9.2 s. |
| 256, 10 kpps | The same, twice | | | **Not judged.** Provisional alerts kept up. Capture took 3.4 of the four cores, and in the first repair groups lost their leaders. Lack of CPU is the likely cause, and is not proved. |
| Four paced files of 0.5 Mpps beside an idle tap; one keeper | One cut for 120 s | 10.0 s | | The repair took 69 s. All 5,021 saved alerts equal the reference's. One provisional alert was withdrawn. |

In the last run the scout stayed within 0.9 s, and the workers used one core through the repair. Its pace was most likely that of the one thread that generated the returning file.
Live taps at that rate were not run.

After the kill, one `suspect_login` was saved that is not planted. Its subject is that of a planted `guess_succeeded`, some of whose guesses passed the sealed tap. `seine detect` raises it too without those frames.

### After streams had replaced the writer
In the same way, and on the same four cores.

| Taps | Fault | Longest pause | Named in 14 s | In the end |
|---|---|---|---|---|
| 16, 40 kpps | One cut for 60 s | 10.2 s | 712 of 1,285 | None missed |
| 16, 40 kpps | One killed, and sealed after 60 s | 10.1 s | 591 of 1,285 | 987 of 2,121 missed. The script fails, on that `suspect_login`. |
| 256, 10 kpps | One cut for 30 s, in two runs | | | **Not judged.** The status stopped answering, once in the wait and once in the repair. |
| The same, with the ingresses at the lowest priority | One cut for 30 s | 8.4 s | 601 of 642 | None of 1,474 missed. The delay was under 2 s again after 17 s. |
| Four paced files of 0.5 Mpps beside an idle tap; one keeper | One cut for 300 s | | | **The repair took 361 s,** of which the last 56 had no new traffic. No frame was refused. All 13,449 saved alerts equal the reference's. |

With 256 taps the ingresses take 3.2 cores and the keepers need 1.1, so lack of CPU is what loses the leaders. An idle ingress among 512 interfaces spent 26 ms a second on listing them, and now spends 3.

The long repair missed its goal of 300 s. The generators took two of the four cores, the workers one and the keeper half of one. The scout stayed within 0.7 s in the wait, and 5 s in the repair.
