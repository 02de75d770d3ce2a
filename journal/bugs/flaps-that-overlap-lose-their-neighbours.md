# Links that flapped cost the frames beside the loss
**Found by** the known issues of 0.6.0 (J22), and by reading for J77.

| How it showed | Cause | Fix | Test, and its failure before |
|---|---|---|---|
| With both mirrors down for 0.4 s, 156 frames were lost, of which 104 had passed neither link. | A chunk in which a link was down counts as a gap, so another stream's empty chunk could replace it. | The frames before a link's fall, and those after its return, get chunks of their own. | `flaps_that_overlap_…`: `156 frames are lost` |
| A standby whose link fell and returned first never filled the rest of the writer's flap. | It went on from its link's return only if the writer had once followed it. | Any landmark that both have shows that the mirrors are alike. | `a_standby_whose_link_falls_…`: 312 frames lost, not 156 |
| A takeover on a mirror that swaps neighbours gave up 2.25 s if the standby lost a frame up to 4.5 s later. | Any loss in the window made the comparison strict. | Only losses up to the mark do. | `a_loss_well_after_the_mark_…`: `Gap(Settled { end: 1024, .. })` |

**Cost.** Two more batches for each flap. A flap of under 0.1 s just before a pause in the traffic is still a blind spot, but a standby no longer fills it.

The second may be what `standby_reordered` once showed. That run's record is gone, and the case has held in every run since, four of them before this fix.
