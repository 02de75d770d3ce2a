# A seal ends the standby too
**Found by** the script `history/seal-ends-the-standby-too.py`.

**Cause.** The standby saw the writer end before it heard of the seal, and so took itself for the only ingress.

**Fix.** It is alone only once control has answered a watch from after its fellow's end.

**Test.** `a_standby_that_hears_late_of_the_writers_seal_opens_the_tap_again`
