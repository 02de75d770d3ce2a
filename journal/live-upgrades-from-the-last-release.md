# Live upgrades only from the last release

## The problem
A new ingress could take over from a running one of 0.2.0 to 6cdc6deb, and each of those needed its own trick:

| Trick | For |
|---|---|
| `rescue.rs` held a standby's files open and put them back, with 1.5 s of overlap | Standbys up to 0.4.0, which deleted their spool as they left |
| `taps_of` read the parent's descriptors and packet sockets, and a second ingest then took over and ended the taps that the config had lost | Builds up to 0.4.0, which told no roster |
| `awaits_predecessor` passed no gap for 7 s | Standbys that had no stream |
| `MovedSpool` read two folders as one | 0.2.0, which might still be at work in the former |

Two losses stayed all the same, and both lay in the released programs: 6cdc6deb cannot send a later spool if the upgrade is called off, and a writer of 0.5.0
that dies at the switch takes frames along.

## The choice
A live upgrade is promised from 0.6.0. An earlier ingress is refused as a predecessor, by the build in its roster, and as a fellow, by the lock that it holds
beside its spool. `seine upgrade` refuses while its time moves. All three say to stop and start, which costs one listed gap. Stored data is another matter:
the samples of every release still open, and a spool in the place of 0.2.0 is moved once, at the start.

Refusing only the reload was the first plan. But the manual also lets an operator start the new process by hand, and that would have taken over with no guard left.

The script for the dying writer now upgrades from 0.6.0, and holds.

## A wrong guess: the spool of an upgrade that is called off
That loss was expected to go with the old releases. It does not: 0.6.0 also counts such a spool as missed, 422,432 frames of 422,432. It takes an ingress that *restarts* with
the new build before the switch, since a reload leaves the old process capturing. Three cures were weighed, and none was built:

- Write the old format until the cluster admits this build. Each build would carry its predecessor's thinning and chunks.
- Leave a file on which the old program fails to start. That saves seconds of frames by leaving the tap unwatched, under an error that says nothing of the cause.
- Refuse to capture beside a cluster of another build. That loses the same frames in every such upgrade, and not only in one that is called off.

The first was [built later](last-losses-in-upgrades.md). Until then the case was named instead. The new ingress says as it stops that an earlier build cannot send its spool, the old one counts each frame and leaves the files, and the manual says to finish the upgrade.

## The tests' programs
CI builds four earlier programs instead of six. 0.1.0, 0.4.0 and 6cdc6deb stay, since
scripts need them to write data in odd states, such as a full disk or a restored cluster.
