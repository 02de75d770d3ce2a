# N25: the losses that the guarantees list
**Found by** the list of promises, among the limits that the docs admit.

| Case | Now |
|---|---|
| Sectors torn at a power loss | [Fixed](j7-torn-sectors-and-empty-founders.md#a-torn-sector). |
| Empty founders | [Fixed](j7-torn-sectors-and-empty-founders.md#empty-founders) wherever a later keeper can reach them. With none, it is a first start. |
| Every disk of one group is empty, and a map survives | The data is gone, but no longer in silence: the group stays without a leader. |
| Most of a group's disks are old or damaged | No fix. An entry is confirmed once a majority has it, so those disks may be all that had it. An old disk looks like one that never got the entry, so the loss can be silent. Waiting for every replica would stop the group at each single fault, and still lose to one more disk. A group that falls behind its last recorded move now stops. |
| Most storage keys are lost | No fix. Data that could be read without its key would not be encrypted. The replicas refuse to open, and change nothing. |
| `presume-lost` beside a disk that is not intact | No fix. The command exists to go on without the one answer that could show the difference, as [the rejoin rule](../rejoin-rule.md) explains. It now refuses when only empty spares would make the majority. |

**Cost** and **tests** are in the files on [J7](j7-torn-sectors-and-empty-founders.md) and [K1](k1-groups-founded-twice.md).
`four_of_five_wait_for_the_one_that_may_alone_have_an_entry` shows why the silent keeper cannot be done without.
