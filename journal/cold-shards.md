# Workers' CPU after 0.5.0
The target was half of 0.5.0's CPU. **It was missed:** the changes here gain a few percent, where the fixes had added 20 to 35.

**Method.** Clusters of one worker node and 256 shards took the same paced file at once, with all their worker nodes on one core, and so did the runs of `detect`. The file is 16 s of `seed=6,rate=500k,cut,taps=1`,
with `carrier` unless it says otherwise. The builds had no LTO and the machine was busy, so only figures in the same place of two cells compare.

The profile is flat. Rules take a third, flows a quarter, and reading slices 7%. Outside the rules no function has 4%.

| Guess | Change | Before | After | Verdict |
|---|---|---|---|---|
| Copies' entries of 250 ms make the history's table churn. | A table of their own, never swept (5f65f021) | 794, 484 ns | 794, 476 | Kept, for an aged node. |
| | The same on huge pages, as a node is after a minute | 454, 373 | 443, 339 | |
| | The same in `detect` | 5.30, 6.29, 4.87 s | 5.00, 6.32, 4.76 | |
| A shard is cold at each round. | Load that table ahead (6e0ac1b3), on small and then huge pages | 794, 476; 443, 339 ns | 786, 478; 435, 352 | Dropped. |
| | Load each rule table's root and its log's end ahead (the same commit) | 786, 478; 435, 352 | 772, 484; 438, 354 | Dropped. The loads took the 7% that the look-ups saved. |
| Those waits are for page tables. | Huge pages from the start | 430, 509 | 388, 438 | Not landed. After a minute it was 616 against 628. |
| `detect` reads every packet of a tunnel in full. | Mark them as it does plain ones, and inline the fetch of a body | 4.36, 4.34, 4.34 s | 4.13, 4.17, 4.04 | Kept. |
| | The same on the default mix | 2.77, 2.42, 2.31 | 2.40, 2.24, 2.10 | |
| Its bursts are too short. | Read 768 frames ahead, not 256, on the default mix | 2.24, 2.30, 2.82 | 2.34, 2.31, 2.81 | Dropped. |
| It judges stamps one by one. | Judge a burst's at once | | | Dropped. A file never took that path: each frame is hashed, since `cat` may have joined another capture to it. |

**What binds.** At 0.5 Mpps a shard has 390 packets in a round, and finds its state out of the cache. With 16 shards one run took 339 ns against 488, but another took about as much as with 256.
Batches of 500 ms took 417 against that 488. These runs did not share a core. To halve the cost would take fewer events and tables for each flow, which no local change gives.
