# A source that comes late loses its frames
**Found by** a review of the limits. A tap that joined over 2 s after an outage lost its spool, and a second tap's file was refused.

**Cause.** Nothing could tell the cluster of a source before its ingress did.

**Fix.** `seine expect` opens the source with no ingress, so time waits for it. An unannounced source still looks like none.

At first it opened every source as a file, which ended a known tap's returning ingress. A tap now stays a tap.

**Test.** `a_tap_that_is_expected_keeps_its_spool_however_late_it_joins`, `a_file_that_is_expected_is_not_late`

## An announcement was only a session
**Found by** the check of that fix. Control now keeps the announcement until a run has brought frames and ended well, a tap has joined, or the source is given up.

| How it showed | Fix | Test, and its failure before |
|---|---|---|
| `expect` just after `--more` did nothing, and the next file was late. | It opens a source that waits for its next file too. | `an_expected_file_is_waited_for_…` |
| A pipe that failed, or a known file, used the wait up. | Control opens the source again in the step that ends it. | The same |
| An announced tap drifted while time was slewed, and honest hosts were named. | Time keeps its pace while a source is expected. | `a_tap_that_is_expected_while_…`: 39 alerts |
| A new cluster's alerts were 57 years behind, and an expected source had "lost its ingress". | The status has `expected`, and times the wait itself. | `a_new_cluster_that_expects_…`: 1799064022600 ms |

An `expect` of a running source is not kept for its next run, and now says so. A script that repeats it would otherwise make a stop of months later hold all alerts.
That holds for an ingest that is unheard too, which the first version fenced (`expect_leaves_an_unheard_ingest_…`).
