# Accepted packets took nodes past their memory (J70)
**Found by** a search for peaks of resident size.

| Case of `core/accepted-work-*` | Cause | State |
|---|---|---|
| `rules` | A source's credit assumed the built-in rules' state for each byte of journal. | Fixed. It shrinks with the tables that every packet or flow touches. Other events are not weighed. |
| `shed` | A file with `--shed` had no such credit, so a stall let in a backlog of any size. | Fixed. It waits, as a tap does, once it is a second ahead and its backlog could fill the memory. |
| `pipe` | The same, for a pipe with no schedule, whose writer may not wait. | Open, not tried. Its backlog would have to stay in its spool. |
| `incidents` | Their number is the same on every keeper, whatever its memory. | Open, not tried. |
| `lost` | Worker nodes keep no room for another's shards. | Open, not tried. To leave the shards unowned would stop all alerts. |
| `instant` | An instant's updates are held whole, by the worker node and by each partition. | Open. Cells and shards would have to stop within an instant. |

**J70's stall is fixed.** A step of over eight pieces of updates runs on another thread, so its replica keeps its lead. Test: `an_instant_of_very_many_updates_…`.

**Forged Redis errors** took `seine detect` 38 MiB for 20,000 packets. The idle process takes 24 of those. The rest is about 750 bytes for each flow with a reader, whether its packet has one error or twenty.
