# Records wait in their shard's checkpoint
Each record must be stored once, no alert may wait for that, and worker nodes neither listen nor have disks. The journal forgets a shard's packets at its checkpoint, so a worker that dies just after one can no longer make
the records that it had yet to hand over.

| Option | Why not, or why |
|---|---|
| Records go through a Raft group, as alerts do | Rejected on paper. Each would be written three times, on the keepers whose disks and links limit the cluster, and a slow archiver would fill those disks. |
| Archivers compute records from the journal | Rejected on paper. It doubles the pulls, and needs a second pool with checkpoints of its own. |
| A checkpoint waits until its records are stored | Rejected on paper. A dead archiver would lengthen every recovery, and so delay alerts. |
| **Unstored records are part of the checkpoint** | Chosen. A healthy cluster has some seconds of them there. |

A worker node dials the archivers that control's clock names, and offers each shard's records to one of them. Records are cut by the time at which they were due, which a replay finds again. So the archive needs only
that time for each shard to drop what it has, and a stale worker or archiver needs no fence. An archiver confirms only what the [archive](the-archive.md) has committed.

Giving up is the one step that depends on the node. It leaves a gap that travels as records do. If a replay makes the records again before that gap is stored, they are stored after all.

## What the simulator found
Seeds from 2,000,000,000 keep a history, and compare the archive with the reference. A planted bug that confirms unstored records is caught.

| Seed | Fault | Now |
|---|---|---|
| 2000000017, 2000000024 | A shard that rested in a node's shifts never handed its records over. | The backlog stays in memory while the shard rests. |
| 2000000114 | A history that was turned off while a shard's backlog was empty lost that shard's last records. | The end of a history makes the backlog again. |

Seed 2000000103 turns the history off after the last file has ended. Its last records are then due at the horizon itself, which the reference passes and the cluster does not. They stay in their shards until
time goes on, so the checker no longer expects them.

## Counting what was given up
[A check from outside](promise-check-of-the-history.md#what-was-found) found the count twice too high. A gap had one count for its whole span. If the archive already had the span's start, it cut the span and kept the count.
That happens when records were stored but not yet confirmed, and when a gap grows after an archiver has taken it.

| Option | Why not, or why |
|---|---|
| A count for each delivery in the gap | Rejected on paper. A replay cuts at other times, so the archive's progress can lie within one. |
| **Each shard counts all its records, and the archive keeps that count beside its progress** | Chosen. The count at a time is a function of the packets, so the difference is exact wherever the cuts fall. It costs one number for each shard. |

The simulator had allowed any count that was high enough, and now requires the exact one. While no archiver answers, a worker node cannot know what the last one stored, so the status can then still be high.

## A file whose last frames are refused
Such a file had no end, since its time had gone on for over a second after its last accepted frame. Its open flows then had no records until other input came. It now ends where its time does, which the horizon cannot have passed.
A flag in control's command keeps the effect of earlier logs.

## Who may listen
At first an archiver's certificate held the keepers' name, so that the same dialing reached both. A test of the transport caught that it could then pose as a keeper. It has a name of its own now.
