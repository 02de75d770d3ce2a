# The model of flows disagreed on seed 7267
**Found by** a longer run of `flows_agree_with_the_model_whole_and_sharded`, in the mark `repeated`.

**Cause.** A pair's history keeps whole milliseconds, and the test's model kept nanoseconds. They differed for a login that came within a millisecond of being forgotten.
Workers and the reference round alike, so no answer differed between them.

**Fix.** The model keeps milliseconds too, and the test always runs that seed.
