# J42, J45, J49, N1, N28: the last rows to be tried
**Found by** reading the journal and the manual of 0.4.0. These trials ran on one shared machine, with a debug build.

## Open
**J42: alerts wait while a cell is saved or grows.** `delay/large-central-table-*` puts 100,000 keys a second into the central partition. Alerts took 1.2 to 1.3 s, which includes the verdict's second,
but 1.9 to 2.2 s at three steps in which the table grew, between 290 and 690 MiB. Other load also took its control past 2 s, so the script is in neither list.

After 0.5.0, one table was filled alone with 24 million keys of 14 bytes, which take 725 MiB. A prototype kept each full index and began a further one, instead of building it anew.
The figures are the thread's CPU time, in three alternate runs of a debug build on a busy machine.

| Index | Longest step of 10,000 keys | All keys | One save |
|---|---|---|---|
| Built anew | 896 to 909 ms | 13.4 to 13.6 s | 848 to 880 ms |
| In segments | 128 to 204 ms | 19.6 to 22.1 s | 824 to 943 ms |

It was not kept. Each new key is looked for in every segment, which costs half as much again, and a save pauses alerts as long as the growth did.

**An index that is built by degrees** was kept, for tables of over 4 million keys. Each new chunk of the log indexes 18 old ones, and only the old index is searched until the next has caught up. The same trial, with both ways side by side:

| Index | Longest step of 10,000 keys | All keys | Peak memory |
|---|---|---|---|
| Built anew | 635, 695, 729 ms | 12.6, 11.6, 11.7 s | 753 MiB |
| By degrees | 127, 120, 132 ms | 14.1, 12.6, 13.6 s | 899 MiB |

It starts earlier, and so is built more often. A save still pauses alerts, and the script was not run again. Left to try: images from a second engine that replays the log.

**N1: the reference is given the receipt.** Without it, the reference raises alerts that an overloaded cluster does not: `known_issue_an_overload_costs_alerts`, and `overload/full-ring-*` and `overload/full-spool-*` on real processes.
No fix can judge frames that were refused. After a cut of up to 300 s the alerts do equal those of the wires with no receipt (`a_cut_of_any_length_costs_no_frame_…`).

## Not reproduced
| Row | Trial | Result |
|---|---|---|
| J45: a paused keeper costs its whole pause | Nine pauses of 8 s under a live tap | At most 1.1 s, or 4.3 s for control's leader. 0.4.0 takes 1.3 s there, and the difference is [K17's hold](k17-horizon-passes-frames-on-their-way.md). |
| J45: a step to 200 workers stalls | From 2 to 200 and back, twice, at a low rate | Each step took at most 0.5 s, and no alert differed. |
| J45: `up` hangs | 40 starts | The slowest took 1.7 s. |
| J49: new names are not synced | `strace` on a keeper that made 84 names | Each one's folder was synced before the file's second sync. |
| J49: recovery after a failed sync | 43 injected `EIO` in `fsync` and `fdatasync`, on one keeper or all, and then all killed | All 1,368 alerts were the reference's. |
| N28: a recovery may last as long as its fault | `alerts_are_prompt_again_while_a_node_is_still_dead_or_frozen` | Within 5 s alerts take under a second again. The delays that the README admits have their own rows. |

An injected error does not leave unwritten pages in the cache, as a failing disk does. J45's benchmark that waited 120 s for the store was not run again.
Of J49's other parts, the units have run under real systemd, and the replica's simulation changes members. Log files, snapshots and messages are damaged at random there and in the simulator, and still have no fuzz target.
