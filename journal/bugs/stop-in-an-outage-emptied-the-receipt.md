# An ingress that was stopped in an outage emptied the receipt
**Found by** the check of the record: 1,196 accepted frames became 0. So it was in 0.4.0.

**Cause.** Only a failure or an interrupted file kept a blank receipt from replacing the last.

**Fix.** So does a run none of whose taps has heard where its source stands.

**Test.** `taps/stop-in-an-outage-*`.

**The check of this fix** stopped an ingress of four taps while one of two journals was away. Each tap that was never written now keeps its part of the last receipt (`taps/stop-with-one-journal-*`).
