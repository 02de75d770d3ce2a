# A close on one tap ended the wait for bytes that a slower tap had
**Found by** a check with two taps, of which the earlier missed one PASS: `guess_succeeded` was lost.

**Cause.** Only data showed a hole. So a close released the held reply, and ended the readers.

**Fix.** A close's own numbers show a hole too. The readers wait 1 s for it.

**Cost.** Where no tap has those bytes, a verdict that the close gives comes 1 s later. Such a connection saves three more numbers.

**Tests.** `either_tap_may_miss_any_frame` and `or_all_from_some_frame_on`. With this bug and [the late SYN's](syn-that-the-earlier-tap-missed-doubles-all-logins.md), 446 and 585 cases differed.
