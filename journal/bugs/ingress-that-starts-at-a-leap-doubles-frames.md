# A handover at a leap counted frames twice
**Found by** the check of live taps. A successor started as control's leader crashed in a slew, and the captures' whole overlap counted twice.

**Cause.** The first mark after a leap had its end by the new clock, and its last frame by the old. The successor looked for it halfway between, which was before its own start.

**Fix.** At a step of its clock, a capture dates its last frames, drops and landmarks anew. It costs nothing.

**Tests.** `a_mark_just_after_a_leap_…`, which gave `Gap(Settled { end: 0, .. })`. `a_handover_at_a_leap_…` plays both of the script's forms, but does not hit the race.
