# The seeds that failed in the final check of 0.5.0
Each was traced by its frames on 3786a780. Later changes have redrawn them. Only 7301443 still failed then, and the survey now goes by a first keeper's charter. None loses a saved alert or applies a packet twice.

| Seed | Checker | Cause | Test made by hand |
|---|---|---|---|
| 77998777, 78014244 | `Converges` | [A dead standby goes back on the roster](dead-standby-rejoins-the-roster.md). Fixed. | `a_standby_that_returns_only_…` |
| 78008538 | `Converges` | A standby is killed 0.1 s after its start, while control cannot commit its place on the roster. Its successor sees a roster without it, removes its lock, and is stopped in a cut. The entry is then committed, and nobody can say that it is dead. | None |
| 77999113 | `RefusalsCounted` | [The keepers return with clocks behind packet time](slow-clocks-and-a-restarted-ingress.md), by 5 s, and all ingresses have restarted. After a reboot no counter shows the loss, and the new frames pass for old ones, so no gap is listed either. | `known_issue_keepers_that_return_…` |
| 7401180 | `OnTime` | The only tap is started again 1 s after its end. That [passes for an outage](restarted-taps-passed-for-an-outage.md), so time stands for 2 s. The alert's 1.8 s keep the promise, but not the checker's 1 s. | `live/taps-that-start-in-turn-*` |
| 78010198 | `OnTime` | A writer and its standby are both restarted, and the new standby is heard just after the writer's capture has ended. It waits 1.2 s at the gap and 1 s for its seam, and then time stands for the same 2 s. No frame is lost. | None |
| 7301443 | `Converges` | A founder is destroyed before the cluster has ever run, and its replacement has another charter. Before a founding nothing tells two charters apart, so `presume-lost` goes by the wrong one, and does not reach one of control's replicas. There is no data yet. | None |
| 78009699 | `Innocent` | The checker is wrong. The scenario has dropped the client's frames after its SYN, and a SYN that is never followed up fails whatever other taps lose. The checker finds such SYNs in the whole trace, but there coarse stamps put this one's answer before it. | None |

For 78008538, each ingress could list itself in its folder's `writers` when it first hears control, and not only when it claims the source. That was not built.

## After streams had replaced the writer
Of 3,500 fresh seeds, four never converged (91000102, 91001027, 91001031 and 92000507). A tap's last capture found no place to go on from, and gave up its chunks. It had told the journal that it
held frames up to their end, so its stream never closed. It now says its farewell again with what it still holds. Those four pass with that, and there is no test made by hand.

Of 3,000 more, four failed. The first two below still do on 28803ba0. No test pins them, since any change to the cluster redraws them.

| Seed | Checker | What is known |
|---|---|---|
| 93002494 | `Whole` | The writer of a nearly silent tap with repeated frames is killed for 0.1 s. Its standby finds no place to go on from, and one frame is lost. No frame on its wire is unique, so that is [a limit](../../docs/limits.md#taps). The checker excused such a gap only while it had no count, and the restarted writer gave it one. Mended, with `a_quick_restart_amid_equal_frames_…`. |
| 93001055 | `OnTime` | A keeper's turns take 30 ms each, under the 40 ms that count as starved, so it keeps its leads. A partition sends the central one a single message in each round trip: 13 a second, of 8 KiB with that seed's tuning. Its input ended at 9 s, and its output at 24 s. Fixed: the setting for pieces no longer shrinks those of updates (`small_pieces_and_a_slightly_…`). Larger messages alone left alerts 20 s late, since the store also applied only one piece a turn. Only the simulator still does, to reach every cut, so a seed can be late in this way. Several messages under way would mend one of four hops, and two spans that are cut within an instant must not pass each other. |
| 93002554 | `AppliedOnce` | The checksum of a tap's frames differs. It is not traced. |
| 93002084 | `AppliedOnce` | The checker looked for words that the status no longer has. Mended. |

## After lists, reshapes and backups
Four more failed, from three causes. With those mended, 1,200 fresh seeds from 64000000 kept every promise. 49100151 had been redrawn, and was not traced.

| Seed | Checker | Cause | Test made by hand |
|---|---|---|---|
| 61006180 | `SameAlerts` | The central partition's leader lost its lead and regained it. It kept its engine, but not the tallies that were resting, so an incident had 58 attempts for 63. That is by reading its log and the code, since the fix redraws the seed. | `a_tally_is_held_for_the_next_term_…` |
| 62000396, 63000197 | `Bounded` | Each change of a list adds a version to control's map, with all rule text. Five passed the checker's 256 KiB, far under the product's own bound. It now allows up to 512 KiB of such text. | `only_the_text_of_rules_…` |
| 62000033 | `Whole` | The checker was wrong. An ingress began 1 ms after another's capture had ended, but while that process still ran. The gap was true. | None |

## The outside check
**`fresh_standby`.** A standby that has only just started on another mirror gives a dead writer 11 s. If it is killed before it has taken over, the next one has a gap, and waits for an ingress in the dead one's
spool folder or for a seal. The waits add up, and to cut either short would give up frames. `delay/young-standbys-that-die-*` shows 18 s.

**`standby_reordered`** held in one more run. It is not traced, and has no other test.
