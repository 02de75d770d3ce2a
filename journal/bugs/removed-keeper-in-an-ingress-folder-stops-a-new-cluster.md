# A removed keeper that an ingress recalled stopped a new cluster
**Found by** a check of the operator's tools on real processes.

**How it showed.** After a cluster's data was given up, one ingest from a folder that had been idle since before a keeper's removal made all keepers wait for that one.

**Cause.** Control believed any recollection, however old.

**Fix.** A recollection names its moment in control's log. A founder notes in its access folder where in that log a later keeper last gave up its data, and tells a new cluster's control.
What was recalled before that is ignored, since that founder has itself waited for the keepers that had the data afterwards. A list of removed names was rejected: a removed keeper can be restored.

**A second cause.** The script then failed in 12 of 12 runs. `keepers wait` noted every keeper that answered as one with data, also a removed one that still ran. It now notes only those that hold some.

**What is left.** Founders that have lost their folders too cannot know, and wait until `presume-lost`. That is the case which the recollection is for.

**Cost** (reckoned). A client of a grown cluster writes its recollection once in each run.

**Test.** `a_cluster_that_starts_over_waits_for_no_recalled_keeper_…`.
Without the fix it fails with `it waits`.
