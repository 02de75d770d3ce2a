# The status's totals stepped back at an election
**Cause.** A leader showed what it had heard, and the next had only what was committed until it heard the same groups.

| Option | Verdict |
|---|---|
| Show the committed totals at once | They are up to two batches old, so a status right after an ingest would lack its frames. |
| Commit before each status | A poller would add a sync for each question, and steps of the horizon would queue behind those. |
| Show the committed totals, after the next step if there is any news | Built first. Beside a tap there always is, so each status took up to a batch, and two scenes that expect one within 0.25 and 0.5 s failed. |
| **The same, but an open tap's news is not waited for** | Chosen. No step is added while a source is open. |

**Cost.** A tap's totals are up to a batch older than before. While a file is read, a status waits for up to a batch, and never over 0.5 s. Once all sources have ended, the totals are committed at once, so that `ingest --wait` is no slower.

**Test.** `no_total_steps_back_while_a_new_leader_does_not_hear_the_store`.
