# A lone tap that was restarted during an election lost its first frames
**Found by** the check of the fixes to live taps: 52 to 208 frames were refused as `late`.

**Cause.** Once the last source has ended, time runs on for its timers, half a second behind the clock. A new leader let it run while it did not know the time, and so while no tap could register.

**Fix.** That half second starts when the leader knows the time.

**Cost.** The last second's alerts of a tap that ends at an election wait for that too.

**Test.** `record/lone-tap-restarted-*`.
