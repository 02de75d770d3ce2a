# Off its port, another request hid guesses at Redis (J37)
**Found by** the check of pipelined logins against Redis 7.2, which sends no refusal while an earlier reply is unsent.

**Cause.** A probe sees a segment's first 64 bytes, and such guesses get no reply that could wake the reader.

**Fix.** Sources now ship all of a client's text, so flows search each such segment for a login at the start of any line.

A stored value can hold such lines too, and off the port its start may have passed unread. So after a plain line in mid-stream they count only if the server refuses them, or answers with `NOAUTH` or an unknown command.
A server that has a default user without a password gives the same frames for both.

**Cost.** One more pass over each payload that a flow gets, by reckoning about 50 ns for a full segment. That falls mostly on `seine detect`.

**Tests.** `nor_does_one_off_that_port`, which failed with "the guesses are hidden", and `late_guesses_behind_any_request_count_unless_they_were_stored`.

**The check of this fix** named a client that stored such a text: any error, or a further request, had spoken for its lines. Neither does now: `a_stored_text_holds_no_logins_whatever_follows_it`.
It also hid guesses by quotes or other blanks, which the reader knew and the search did not. `late_guesses_…` now has those spellings.
