# With a `batch_ms` of under 4, a live tap never kept up
**Found by** the check of the core. Alerts fell further behind each second, until frames were refused.

**Cause.** A tap sends at most six chunks between two rests of its reader, which last 20 ms.

**Fix.** A tap's chunk lasts about as long as a rest, at least. Shorter ones left no sooner, so it costs nothing.

**Test.** `overload/small-batch-ms-makes-a-tap-fall-behind.py`.
