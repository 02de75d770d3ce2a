# Memory was only estimated (J62, J63, J65, J70, J73, J92)
**Found by** the review of the known issues.

**Fix.** Each node has one `Ledger`, from which control derives every limit: state, waiting updates, reshapes, the scout, caches, lists and rule text. It holds the charges and the measured resident size, so what no charge foresees still stops work that can wait.
The measure refuses only floods, since a full allocator must not cost honest frames. Buffers on their way still reserve nothing before they are made.

| Row | Cause | Fix | Test |
|---|---|---|---|
| J65: 8 MB of rules took a keeper to 432 MiB of 400 | Each member of a list took two tokens and an expression, and four programs were cached. | Long runs of members are one token. Only the newest large program is cached. The text is charged, and refused beyond a fortieth of the smallest node. The peak is 317 MiB (measured). | `overload/large-rule-text-*`, `small_nodes_refuse_large_lists_…` |
| J92: past versions repeated the text | Only loads of lists shared it. | Changes of settings do too. A receipt's file still repeats it. | The same script |
| J73: a journal's cache kept its first size | It was set at the opening. | It follows each map. | `a_journals_cache_follows_…` |
| A small keeper that joined set the cluster's limit | Placement counted only replicas, and a keeper with no partition was charged a share of new state. | It gets no group that takes it past 40% of its room, and gives them up from 60%. | `floods::a_small_keeper_that_joins_…` |
| J62, J63: a pause or starvation under a flood | [Mended before](../refusing-floods.md). Keepers that were stopped 80% of the time under 500 kpps of SYNs peaked at 132 MiB of 330. | The measure is a second guard. | `overload/reshapes-pass-*`, `memory_that_no_charge_explains_…` |

**J70** has [a page of its own](accepted-work-passes-memory.md).
