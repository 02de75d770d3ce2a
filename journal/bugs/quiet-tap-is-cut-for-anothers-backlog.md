# A quiet tap was cut for another's backlog
**Found by** `overload/quiet-tap-sheds-on-time.py`, in 3 runs of 17, after [the trial](../hold-then-refuse.md) had replaced the grant.

**How it showed.** A busy tap's burst put a starved worker seconds behind. The quiet tap then refused its scanners' frames, and they went unnamed.

**Cause.** A source learns nothing of the cluster while others' debts outweigh its own. But the busy tap's debt ended with its cut, while the backlog went on. The quiet tap then measured the starved cluster, and cut itself. The first guess was the rule for late floods, whose mend did not help. The tap's log showed the cut.

**Fix.** A source compares its debt with the most that the leading ones have owed in the present backlog.

**Cost.** A second, smaller flood in that backlog is cut only once it has grown to a quarter of that, or the backlog has ended.

**Tests.** That script, which then held in 32 runs of 32.
