# A rate-limited receiver got one alert in each request

**Found by** the check of the fixes to delivery.

**How it showed.** Batches shrank to one alert for good. The fix for 413 had caused it.

**Cause.** Each refusal passed for one of size.

**Fix.** 429, 502 and 503 do so only after 90 s with no success.

**Test.** `http::an_answer_confirms_only_with_a_2xx_and_no_errors`.
