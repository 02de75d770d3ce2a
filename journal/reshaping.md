# New journals and partitions under load

## The problem
Only the workers were elastic. A key's partition was its route modulo the number of partitions, and a source's journal was its number modulo that of journals.
A cluster that began with three taps had to be made anew in order to grow. The change had to keep every promise through a crash at any step, and had
to end also while packet time stands, as it does on an idle cluster and while a tap is missing.

## Options
Only the chosen ones were built. The others fell to the arguments given here.

| Question | Option | Verdict |
|---|---|---|
| What moves | Keys, hashed anew | Shrinking would merge states. A long key is stored as a digest, so its route is unknown, and a split gives it to every part. A merge could not tell the live copy from the stale ones once a rule has cleared it. |
| | **Whole cells** | It needs only `save` and `load`, so the tables' format is free. The first layout is that of every release. The price is a limit of 32 partitions for each first one, and shares that differ by a cell. |
| Where to | Into the running groups | It copies half as much when the number doubles. But a catalog, its snapshots, its engine and its scout would each have cells that come and go, and a number that is used again could meet an old disk. |
| | **Into a new generation with new numbers** | Each group has one share for life, and whatever is late or old names a group that is gone. All state is copied, and is held twice meanwhile, so control waits for keepers with that much room. |
| When partitions switch | Stop at one horizon, copy, go on | Alerts would wait for the whole copy. |
| | **Report to both from one horizon, and switch at a second** | Any image from between the two will do, so cells go one by one. Output is a pure function of the updates, so the central partition may take either generation's. |
| A journal's batches | Leave them until they are trimmed | Those beyond the horizon are never trimmed while a tap is missing. |
| | **Copy them after the switch, newest first** | The entry that moves a waiting batch to a log's end already puts a batch before all that a replica has. Copying and trimming meet in the middle. |
| When journals switch | Source by source | The horizon waits for the slowest source anyway. |
| | **All at once** | One entry closes a journal, and one in control switches all sources. Sessions and batch numbers go on, so an ingress only sends its open calls elsewhere. |

A new group needs all of its founders. So nothing relies on the new groups until each has a leader, and control drops them if a founder fails before that.

## Measurements
A debug build, with three keepers, two worker nodes and the generator on three cores of a busy machine. The trace was
`gen:rate=100k,seconds=70,taps=4,scan=50k,alerts=20,carrier=true`, paced, with 17 to 28 MiB in the store. Each column is one run, and both gave the reference's 1,583 alerts.
A delay is from an alert's timestamp to its `saved_at`.

| Journals; partitions | No fault: time; slowest alert | A keeper is killed in the first second, for 1 s |
|---|---|---|
| 1 to 4; 1 to 2 | 1.7 s; 0.42 s | 3.2 s; 1.06 s |
| 4 to 2; 2 to 4 | 1.3 s; 0.57 s | 3.1 s; 1.19 s |
| 2 to 1; 4 to 1 | 1.5 s; 0.46 s | 1.2 s; 0.42 s |
| At other times | 0.35 s | 0.36 s |

In the simulator, the 1,100 seeds from 1,000,000,000 kept every promise, and their slowest alert with no fault took 0.66 s.

## Wrong guesses
- With pieces of 2 kB a simulated copy took over 4 s. A partition sends one piece at a time, and the receiver's group commit waits up to 16 ms for other senders.
  That was kept as the copy's pace, since the default piece has 1 MiB.
- Tiers at first followed the keepers only while no replica moved, but new keepers are just what makes replicas move. Only a keeper that is down now holds them back.

## What is left
- No reshape has run on many machines, or at a carrier's rate.
- The second copy of the state is checked for room before the reshape, and is not counted against the limit during it.
- Each replica has windows and buffers of its own, which no limit counts, and both generations have them at once. [The allocator held more](refusing-floods.md#a-small-keeper).
- A new journal's cache is its share among both generations, until its keeper restarts.
- Cells could be split to lift the limit on partitions. Vaults could be replaced in the same way as journals.
