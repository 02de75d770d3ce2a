# Accepted packets took nodes past their memory (J70)
**Found by** a search for peaks of resident size.

| Case of `overload/accepted-work-*` | Cause | Fix |
|---|---|---|
| `rules` | A source's credit assumed the built-in rules' state for each byte of journal. | It shrinks with the tables that every packet or flow touches. Other events are not weighed. |
| `shed` | A file with `--shed` had no such credit, so a stall let in a backlog of any size. | It waits, as a tap does, once it is a second ahead and its backlog could fill the memory. |
| `lost` | A worker node loaded whatever it was given. To leave shards unowned would stop time, and so all expiry. | Its shards work in shifts (`worker/shifts.rs`). Those that do not fit are only their checkpoints. |
| `pipe` | A pipe with no schedule cannot be kept back, and its backlog counted against floods only once some of it was saved. The leader of its journal filled two caches, of which the ledger knew one. | Shifts, too. The backlog counts from the start, and a keeper's caches shrink with what it really has left. |
| `instant` | No stage can stop within an instant, and a source that holds time gets all its credit again. | A file's or pipe's time moves on by a nanosecond after 8,192 frames, in `seine detect` too. |
| `incidents` | Beside the incidents were the updates of a file that ran far ahead, the rank of every incident when a tenth was dropped, and tallies that each took an alert's room. | A file's credit follows the keepers' measured room. Only the least incidents are ranked, and alerts are boxed. |

Small nodes also trim the C library's heap from three quarters of their limit.

**What failed.** Shifts alone left the keeper of `pipe` at 303 MiB of 256. The smaller ranks and tallies alone left that of `incidents` at 272.

**Cost.** Each change of shift writes and reads checkpoints. With 2.5 times the state that fitted, two nodes took 50 s for 45 s of traffic that had taken them 16 s. Shifts begin at about 70% of a node's memory, a little before it would have been full.

**A pipe's backlog that is no flood** still filled a keeper, since a partition's rule state cannot rest (`hoard`). The pipe is now refused where a tap would spool. The tap's own test left the keeper at 456 MiB of 256:
it excuses a source that is far ahead of the horizon, and a pipe at full speed nearly always is. Without that excuse the keeper peaked at 98 MiB.

**What is left.** A tap's frames keep their stamps, so its instant is bounded only by four times `batch_bytes`.
[Incidents](many-alerts-take-a-keeper-past-its-memory.md) do not all fit in much under 256 MiB, so such a keeper has frames refused.

**Tests.** The script, `a_worker_node_that_is_left_with_more_…` and `a_file_never_has_more_frames_in_an_instant_…`. The simulator's seeds with little memory work in shifts too.

**J70's stall is fixed.** A step of over eight pieces of updates runs on another thread, so its replica keeps its lead. Test: `an_instant_of_very_many_updates_…`.

**Forged Redis errors** took `seine detect` 38 MiB for 20,000 packets. The idle process takes 24 of those. The rest is about 750 bytes for each flow with a reader, whether its packet has one error or twenty.

**Two faults of these fixes.** While time stood, a resting shard never told a reshape's new partitions where it begins, so the reshape waited (seed 1000000010). Each now gets one more shift.
And a file that was read again rebuilt its last second from the spread time, so an overlap of whole-second stamps counted twice (`files/spread-instant-*`).
A receipt of an earlier build is replayed with spread stamps too, so on two such taps a few alerts can differ from those that it saved.
