# A receiver that rejects repeats stalled the forwarder

**Found by** the check of the fixes to delivery.

**How it showed.** It answered a repeat with 200 and `"rejected":5`, and got no later alert. The reading of errors in a body had caused it.

**Cause.** That count passed for a failure.

**Fix.** It no longer does.

**Test.** `http::an_answer_confirms_only_with_a_2xx_and_no_errors`.
