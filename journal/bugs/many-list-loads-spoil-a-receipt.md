# Many loads of a list passed the memory, and spoiled a receipt
**Found by** the check under load.

**How it showed.** 110 loads beside 330 KB of rules took keepers to 400 MiB of 256, and the receipt lost its first versions.

**Cause.** Each version held its own text: in every map until the next checkpoints, and then among the past rules.

**Fix.** Once the map's versions take a 48th of the smallest node, control calls for checkpoints, and the next change waits for them. Past versions that differ only in their lists share their text.
A receipt still repeats it, so control lists them up to 256 MiB of that.

**Test.** `loads_share_the_rules_text_…` and `small_nodes_refuse_large_lists_and_hold_few_versions`.
