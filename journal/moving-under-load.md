# Moving shards while a pool is behind

## The problem
At full speed on [real machines](real-machines.md), c8304aa made 44 and 64 Mpps with 20 workers, where older code had made 102 and
111. With 2 workers it made 9.6 against 21. Paced runs showed nothing.

| Run | What the status showed | Cause |
|---|---|---|
| 20 workers | Hardly a packet applied for 18 s, and for 36 s, while 30 to 60 shards moved. The nodes used a fifth of a core, and one was benched as stuck. | Each checkpoint that arrived made the node forget all that it had fetched, and ask again. That is up to 16 MiB for each of 32 sources, and the cancelled answers still crossed the link. Checkpoints come one vault at a time, and there were now 24 vaults in place of 4. |
| 2 workers | A steady 7 s behind, with the node a third busy | A node fetched ahead only while it held under twice `pull_bytes` for each worker. One batch had grown to that size, so every batch of every source cost a round trip in which nothing ran. |

We read both causes from the code and the status, and did not trace the link.

## Options
| Option | Verdict |
|---|---|
| Wait for all checkpoints of a wave, then fetch again once | Not built: each wave would still fetch the whole backlog. |
| Tell the journal how far each shard has each source | Not built: it changes a message, and makes every pull larger. |
| **Cohorts:** shards that arrive are fetched for apart, up to where the others stand, and then join them | Built. No message changes, and nothing is fetched twice. |

A node now also keeps two fetches of a source at hand, whatever their size.

## Result
Mpps at full speed, one run each, on two sets of machines that were started apart. Alerts equalled the reference's in all.

| Workers | Before (c8304aa) | After (8c2d6f8) |
|---|---|---|
| 2 | 9.6 | 40 |
| 5 | 49 | 65 |
| 20 | 44; long trace 64 | 114; long trace 111, and 145 at bd337cf |
| 60 | 120 | 132 |
| 200 | 125; long trace 127 | 114; long trace 149 |

`worker/reach.rs` has a model test in which shards come and go while fetches are open. No test counts the bytes on a link, so only
a run like these would show the stall again.
