Replaced: [the ACK flag is now believed](../one-skew.md#an-acknowledgement-of-0).

# An acknowledgement of exactly 0 could not order two taps
**Found by** the test of skewed taps, whose numbers wrap. A reply was read before its command, so a success became a refusal.

**Cause.** 0 stood for no acknowledgement, as it does in old journals and in segments that tools forge.

**Fix.** It is believed where the connection has shown another acknowledgement, and the other direction's numbers lead to it.

**Still open.** A 0 that comes before any other is not believed: `known_issue_a_first_acknowledgement_of_0_…`. To believe it was tried, and made the segments of captures that have no acknowledgements wait.
Only the SYN-ACK's number tells the two apart, and a flow without a connection has no room for that.

**Test.** `any_later_segment_may_acknowledge_0`.
