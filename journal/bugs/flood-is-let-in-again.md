# A flood was let in again after each 30 s of calm
**Found by** the run at 62 Mpps, where alerts were up to 15 s late each time.

**Cause.** The calm came from the refusal, and a flood that was let in had to cost 3 s of ground anew.

**Fix.** It is let in on trial, and refused at half a second of lag on busy workers. Each failed trial doubles the wait.

**Cost.** By reckoning, a flood for which there is time again can stay refused for up to 16 minutes. That rate was not run again.

**Test.** `a_flood_that_is_tried_again_goes_at_the_first_sign_of_a_backlog`. Without the fix the flood got in nine times, for 5 s each.
