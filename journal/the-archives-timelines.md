# An archive knows its cluster's timelines, and the cluster its archive
The archive of 0.7.0 kept one number for each shard and origin: how far it had come. That is right only while a span's records never change. After a restore they can,
and both ways of getting it wrong showed: a copy that kept its origin [lost 455 of 500 new records](bugs/restored-copy-drops-records.md), and a backup with a new origin [doubled 500](bugs/restore-stores-records-twice.md).

## Telling that time went back
| Option | Verdict |
|---|---|
| A new origin at `keepers mark-restored` | Rejected by reading: the mark is optional, so control does not always know. |
| A delivery that begins before the stored progress | It is what every replay looks like. |
| The eras of control's log | Chosen. They already tell two logs with the same indexes apart. |

An offer names the moment of control's log that it rests on. The archiver takes it only if its own view holds that moment, and commits it with the eras. The archive goes on with a stored timeline
if either one's eras hold the other's last moment. Both directions are needed, since an archiver that stood still knows fewer eras than the archive. A timeline of format 1 has none, and takes those of its next commit.

## What to do with the overlap
| Option | Verdict |
|---|---|
| Refuse the archive after a restore | The history would end at the moment when it is most wanted. |
| The new timeline replaces the old from the copy's time on | It deletes what a live tap showed only to the lost cluster. |
| The old one stands up to its end | That was the first bug. |
| Hide doubles in searches | Every search pays for ever, and DuckDB still sees them. |
| Compare at the commit | Chosen. Only commits in the overlap pay. |

Equal bytes are too narrow a test: a flow that was open at the backup comes again without its start, perhaps with its ends turned round, and a source may have another name. So a record is left out
if the stored ones of its flow span it, have at least its packets, and have its name. One that overlaps only in part has packets that nothing else has. It is kept, and a gap `repeated` says that some may count twice.

Two clusters that write to one archive at the same time make the older one read the last five minutes at each commit. The manual does not offer that.

## Which archive is the cluster's
Control replicates the archive's id, and the places where archivers have found it. The hard part is to tell an operator's move from a fault.

| Another archive shows | It is taken for |
|---|---|
| In a place where the cluster's has been | A lost mount |
| In a new place, beside a running archiver of the cluster's | A mistake, also while that one restarts |
| In a new place, after all others have stopped | A move, as in 0.7.0 |
| Anywhere, after the history has been off, and with no archiver of the old one | A move |

At first only control's leader knew which archivers had run beside each other. A reboot of the machine with that leader and the sound archiver then let a mistaken one take over, so that is replicated too (`history/stray-archiver-takes-over-after-an-election.py`).
