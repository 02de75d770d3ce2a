Its two sections on founding are replaced by [a command](founding-by-command.md).

# What a keeper can know at its start

## The problem
0.5.0 listed several faults as beyond repair, because two runs that need different answers left a keeper with the same files and frames. Each such argument holds only for
the evidence that it counts. For most of them there was a place that the fault does not reach, in which more could be left.

| Fault | The two runs | What now tells them apart |
|---|---|---|
| [A restart beside a dead keeper](bugs/n26-restart-beside-a-dead-keeper.md) | An intact disk, and an old copy | A memo in the machine's memory |
| [A torn last block](bugs/j7-torn-sectors-and-empty-founders.md) | An append that a power loss cut short, and a confirmed one with a bad sector | The log's end, in a second block of each copy |
| Empty founders with new folders | A first start, and a rebuilt site | The operator's folder, which granted every later keeper |
| [A deposed leader's short page](bugs/k44-short-pages-and-abandoned-waits.md) | Silent followers, and followers that have elected another | A roll call |
| [A slow `copytruncate`](bugs/n27-what-no-forwarder-can-know.md) | A copy before the last lines, and one after them | The file's access time, which the forwarder sets itself when inotify shows a read |
| A forwarder with no state and no file | A dated rotation, and an export | An extended attribute of the folder. One of the file would not reach its copies. |

## The memo
| Option | Verdict |
|---|---|
| A mark on the disk, or the folder's inode | Both go back with a snapshot of the disk. |
| A memo in `/dev/shm`, trusted alone | Unsafe. The keeper may have run on another machine in between, and promised more there. |
| The memo as a floor, whatever the disk has | Safe, but a restore within one boot would then wait for entries that no disk has. |
| **A memo that the disk must match, and a majority that heard no run in between** | Chosen. |

A run elsewhere was settled by most of the other voters, so every majority has one that heard it. Each member names the run that it heard before the present one, and keeps that in its own memo,
so two can restart at once. A member that knows nothing names nothing, so all doubt ends in the old wait. It costs one write to memory for each sync.

The small models do not have the memo. The group's random runs and the cluster's simulator do, and `tests/group/memos.rs` plays the old disk and the other machine. A reboot beside a dead keeper still waits.

## The end of a sync
| Option | Verdict |
|---|---|
| A note after each sync, not synced (89dce315) | Built, and wrong. Only a power loss tears, and that also takes the note, so one bad sector in a confirmed append passed for a tear. |
| That note, believed only within its boot | It would pass the script, which kills processes, and help no real power loss. |
| That note, synced | Exact, but two syncs in a row for every commit. With syncs of 80 ms that [made alerts take 2.3 s](bugs/slow-syncs-count-twice.md). |
| The whole append in the copy | It doubles what a journal writes. Not built. |
| **The log's end once more, in the copy's last block** | Chosen. It costs 4 KiB a sync, and no further sync. |

That block is synced before anything is confirmed. So if it is sound and old, the append was never confirmed, whatever else is torn. If it is new or torn, the replica waits for its peers.
`a_bad_sector_costs_the_last_append_…` fails with the first option. No real disk was made to tear.

That left the append that tears while its copy is finished beside it. The exact option had been given up for the sake of slow disks, though most are quick. Each replica now times its syncs, and
below 25 ms makes the copy after the log's sync. `keepers/power-fails-*` kills all keepers within one.

## Handovers on slow disks
An [earlier try](bugs/leaver-waits-for-a-fast-heir.md) let slow syncs explain an heir's silences, and left groups with no leader. The cause was a second fault: an invited candidate kept the short timer
of a pre-vote, so it gave up its own election while it was still syncing its vote. Every election and handover now gets the time of three syncs on top.

That was not enough: the removal had not ended after 60 s. Followers deposed a leader for two syncs in a row, though their own disks were as slow, so they now wait longer by the lesser of the two times. One of three removals
still took over 60 s. The logs then showed the main cause: the slow heir handed the lead back to the fast leaver, again and again. A member that stays no longer hands over to one that leaves, and the whole script took 37, 38 and 39 s, of which about 11 are its set-up.

At 62 Mpps, a keeper whose machine lost 63% of its time to others kept a journal for 230 s, and alone made alerts 1.5 to 5 s late. Neither its syncs nor its turns stayed over 250 ms.
A lower limit would move leads about among equally slow disks, so a leader now also compares itself with its followers. A sync sleeps about four times, so its time shows a starved machine as well as a slow disk.
That run did not record the times of syncs, so the limits are a guess, and only `a_leader_that_is_far_slower_…` has tried them.

In the next run such a keeper's syncs took 8 ms, and its link was the limit: 3.8 MB stayed queued for both followers, and its taps fell 30 s behind. So a leader whose appends queue for every follower now counts as
slow too. Only leading shows that, so it keeps the mark for 10 minutes, and if all links are narrow the lead goes round once in that time. The mark weighs less than starvation, or a starved leader would
have no heir meanwhile. A handover also lasts for as long as the heir keeps acknowledging, since the queue must drain first. `a_leader_whose_link_…` plays both cases.

Keepers that are all starved were also given the patience of slow disks. With turns of 700 ms, two of the three runs of `known_issue_keepers_that_are_all_…` then kept their leaders, but their alerts took 29 s.
The third lost one, and took 20 s. The delay comes from the turns, not the elections, so that was not kept.

## Another cluster's credential
To name the cluster's id in the file [had broken](bugs/renewal-with-another-role.md) 0.4.0's steps for a change of authority, which take the files from a second `seine init`. That has the same first keepers, so the file names those.

## Clocks
The same idea mends three faults of the cluster's time: a tap's uptime runs on where the keepers' clocks fail.

- With one keeper away, the earlier of two clocks decided, and time leapt at its return. The taps' count now picks between the two. A tap gains no say beyond that.
- [An ingress that restarts in an outage](bugs/slow-clocks-and-a-restarted-ingress.md) now counts on from its spool, which says when the boot began. After a reboot it cannot.
- A tap was not believed beyond 10 minutes after packet time. It now is up to 10 minutes after the clocks, and beyond that if the clocks are behind packet time and no stored lead explains that. By reading, clocks that hide over 10 minutes of a still longer outage leave alerts late, as before.

## An empty keeper in doubt
It cannot tell a removed founder from a restored one, and [to let it choose](bugs/removed-founder-misled-an-empty-keeper.md) undid a restore. But the others need only its answer, not its vote.
So for each group of which it has no entry, it now tells even a keeper that it doubts that it has nothing. They go on as two of three, and it stays in doubt.

## Founding by a command
That would end the second cluster for good, but 0.5.0's manual says that a cluster forms once its keepers are up, so every deployment script would hang. A charter that lapses after a day
would do that to fewer, and later. Instead, the folders that the operator keeps now learn of later keepers, so only older copies are left.

## A tentative founding
Rebuilt founders have the files of their first start, but their clients do not. And a second cluster costs nothing until it takes a source.

| Option | Verdict |
|---|---|
| A right to found that lapses | It hangs a deployment from an old image, and does not guard a cluster that is rebuilt sooner. |
| Found only when a client first calls | The worker node on a rebuilt machine calls first, and its folder is as old as the keeper's. To wait for an operator would hang scripts that start none. |
| Stay tentative until a client vouches | The same hang. |
| Dissolve a refuted founding at once | A keeper that misses that step revives it with one disk. Rules that were applied to a true new start would be lost too. |
| **Found unasked, and let any operator or ingress object before the first source** | Chosen. A first start sends no new message. |

Those two roles note the later keepers whenever they see a cluster that has had a source, and tell control before any other call. A running one does so when it meets a map with no source.
Control commits the names, and until each keeper has joined or is presumed lost, every group serves only keepers. So no source can join between a keeper's decision to give way and the deletion of its data.
A tap sees an outage, and spools. Readers and worker nodes have no say, since they could not otherwise stop a cluster.

## What stays
| Case | The two runs with the same files and frames |
|---|---|
| Empty founders, and their first ingress, with folders from before the cluster grew | The first start, and a rebuilt site whose later keepers are away |
| Later keepers undo a restore from copied folders | [An old disk whose peers were replaced, and the first restored keeper](bugs/two-histories-mix.md) |
