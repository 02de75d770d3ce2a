# A seam with no measured lag made one large batch
**Found by** the simulator's seeds 9130001252 and 868023231, which had batches of 46 and 106 KB at a `batch_bytes` of 2,000. The cause is from reading, and a scene then showed it.

**Cause.** A writer's first batch reached at least to its seam. Where the wire had been quiet, no frame showed that its mirror was earlier, so the seam was the mark's own time, and up to 2 s of new frames lay before it.

**Fix.** That batch need only reach the first chunk with new frames. The mark remembers the seam for the next ones.

**Test.** `so_does_one_whose_lead_…`. Without the fix a batch has 10,865 frames, where 2,400 are allowed.
