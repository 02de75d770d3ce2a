Replaced in part: balking and the three corrections are gone. See [Packet time never leaps](../never-leap.md).

# Taps drifted apart in a slew
**Found by** the scene `a_tap_that_is_cut_off_while_…`, once it compared the frames' times. They were up to 0.29 s apart, and after a leap 120 s.

| Cause | Fix | Test |
|---|---|---|
| A new leader went on from the stored lead, which is up to 0.5 s off. Each tap made up for that at a time of its own. | It goes on from the taps' time, by at most 0.5 s. | `taps_stay_within_a_tenth_…` |
| A tap took the last 0.1 s of a correction at once. Control's time is never before the furthest tap's batches, so the other ran away from it. | One that creeps does so to the end, and none steps back by over 30 ms at once. | The same |
| Each tap chose between stepping back, within 0.1 s of control's time, and waiting 5 s, beyond that. Two that were nearly level could choose differently, and ended 0.19 s apart. It showed in 6 of 1,200 short runs. | If all are ahead, control does the waiting and creeping, and tells them a time that they can follow in small steps. | `taps_begin_a_slew_together_…` |
| For its first 0.4 s, a leader missed no tap. So the one that it heard leapt alone. | Time keeps its pace until all have spoken. | `a_new_leader_lets_no_tap_leap_…` |
| A tap that started was told the clocks' time before the others could balk at it, and they had to follow (J26). | It is told no time while they may yet balk, for at most 2 s. | `a_tap_that_starts_just_as_…` |

Leaps of over a minute are still taken at once, since a slew would misdate alerts for hours.
