# A standby that was stopped while the writer was cut off ended the source
**Found by** the check of the fixes to live taps. Time went on by another tap, the writer's frames were refused as `late` at its return, and 168 of 271 alerts were lost. 0.4.0 loses frames there too.

**Cause.** The standby took over, and looked for a successor only among the ingresses that control hears.

**Fix.** Control also says whether one that is no standby has gone silent in the last minute. A standby that takes over after it was told to stop then sends what it has, and leaves the source open.
Leaving out a writer whose connection had closed was tried first, and failed in half of the runs, probably because a cut closes it at about that moment too.

**Cost.** If that writer's machine is dead, alerts wait until `seine seal`.

**Left.** A standby that is stopped after it has taken over, or just after an election, still ends the source. That has no test.
The check of this fix found that it also does if the writer was itself started with `--standby` (`record/stopped-standby-variants.py heir`). And a writer that returns after about 2.2 s yields
to the standby that is leaving, so that both exit (`record/writer-yields-*`). Both are open, and `record/stopped-standby-after-*` shows the cost.

**Test.** `record/leaving-standby-ousts-*`.
