# A source that comes late loses its frames
**Found by** a review of the limits. A tap that joined over 2 s after an outage lost its spool, and a second tap's file was refused.

**Cause.** Nothing could tell the cluster of a source before its ingress did.

**Fix.** `seine expect` opens the source with no ingress, so time waits for it. An unannounced source still looks like none.

At first it opened every source as a file, which ended a known tap's returning ingress. A tap now stays a tap.

**Test.** `a_tap_that_is_expected_keeps_its_spool_however_late_it_joins`, `a_file_that_is_expected_is_not_late`
