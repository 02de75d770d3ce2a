# A standby that stopped in an outage left no overlap
**Found by** seed 384 of the simulator, once other changes had redrawn it. `Vigilant` found a try withheld where no frame was lost.

**Cause.** An ingress that stops with frames unsent deleted its spool up to the mark. If that mark was another mirror's, the next ingress had no frames by which to find it, and listed a gap.

**Fix.** It keeps the 4.5 s before another stream's mark, as it does while it runs. They do not count among the frames that wait.

**Tests.** That seed. No scene pins it.
