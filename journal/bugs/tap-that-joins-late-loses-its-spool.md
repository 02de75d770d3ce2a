# A tap that starts in an outage and joins late loses its spool
**Found by** the review of the limits (X2, X12, J35).

**How it showed.** A tap that had been stopped started again in an outage of 5 s, and reached the keepers 4.5 s after the others: `[2444, 884, 0]` frames accepted, refused and missed, where 3,328 had passed.
After an orderly shutdown of a whole site, every tap but the first is such a tap.

**Cause.** Control knew the tap from its earlier run, but waited no longer for it than for one that it had never heard of.

**Fix.** After an outage of the keepers, time stands for up to 10 s while a tap is missing that ended in the 10 minutes before, and that no operator has sealed.

**Cost.** Such a recovery takes up to 8 s longer if the tap stays away, within the promised 15 s (simulated). An outage of under 15 s is still not drawn out beyond that, so after one of 12 s a late tap loses its first seconds.

**Tests.** `a_stopped_tap_that_starts_again_in_an_outage_…`, and `a_stopped_tap_that_stays_away_…` for the cost.

## What else the cluster could know
| Evidence | Why it is not used |
|---|---|
| A granted credential | `seine grant` works with no cluster. A credential names no source and no day, serves any number of taps, and an operator's can ingest too. |
| The config, or the spool | They are on the tap's machine, which is the one that cannot be heard. |
| An earlier file of that name | A file that ends without `--more` says that nothing follows. With `--more`, other files already wait for its next. |

## What is impossible
Until a new source's first word, every keeper has the same input as in a run without it. That run must save its alerts within 15 s, or for a file before `ingest --wait` returns, and a saved alert is final.
The new source's frames can undo those alerts, so they cannot be taken afterwards. A longer wait only moves the edge, and [every recovery pays for it](k17-horizon-passes-frames-on-their-way.md).
`taps/tap-that-joins-late-*` and `files/second-taps-*` play that case. A refused file is not lost, and its ingest exits with 3.

## A cluster that never had a tap
No bug. Its first ingress holds a backlog back for the 2 s that control would. `the_first_two_taps_of_a_cluster_…` passes with no change.
