# A reload could strand a tap, or count its frames twice
**Found by** the check of K14's fix.

| How it showed | Cause | Fix |
|---|---|---|
| A tap that a reload dropped in an outage stayed open, and held all alerts. | It gave up after 4 s, as on SIGTERM. | Its process goes on, so it waits for the cluster. |
| A tap that only a crashed successor had captured held all alerts. | The supervisor saw the old process, which restarted only its own taps. | The old process starts the successor again. |
| A reload from an interface to `any` counted a second twice. | Only equal names were compared. | `any` shares frames with every interface. |
| A second reload renamed a tap that only the first successor had. | Only the old process's taps were compared. | Its successor's are too. |

They cost nothing. The check of these fixes found the last row, a dropped tap that took its equally dropped standby for a successor, and a successor that was started again after a seal.
Only a death by a signal now counts as a crash.

Two more were found by the checks of reloads and of upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| An old process that still read a pipe opened a sealed tap again (`taps/old-process-*`). | A successor that exits with 1 for a seal looked like one that had failed. | A seal is noted at the tap's post, where the old process looks. |
| A tap that the upgrade from 0.4.0 dropped from the config held all alerts (`upgrades/upgrade-that-*`). | 0.4.0 neither ends such a tap nor tells its taps. | The successor reads them from the posts that the old process holds open. It takes that tap over too, and ends it after the switch. It also refuses a renamed tap now. |

The check of live taps then found that this left a tap open if its name has a dot, since a folder does not give that name back, and in any upgrade from 0.3.0, which has no posts (`upgrades/upgrade-leaves-*`).
Now the successor notes only the old process's folders, and at the switch asks the cluster which sources they belong to. Without a post, the interface is that of the old process's one socket that no other tap accounts for.
It costs nothing, but the successor's receipt no longer has the dropped tap.

**What remains.** If an upgrade from before 0.4.0 drops several taps that do not have their interfaces' names, nothing tells which is which. The successor then says to seal them.

**Tests.** `taps/reload-in-outage-*`, `taps/writer-and-standby-*`, `taps/successor-crash-*`, `taps/second-reload-renames-*` and `taps/reload-to-any-*`.
