# A quiet tap was cut for another's backlog
**Found by** `overload/quiet-tap-sheds-on-time.py`, in 3 runs of 17, after [the trial](../hold-then-refuse.md) had replaced the grant.

**How it showed.** A busy tap's burst put a starved worker seconds behind. The quiet tap then refused its scanners' frames, and they went unnamed.

**Cause.** A source learns nothing of the cluster while others' debts outweigh its own. But the busy tap's debt ended with its cut, while the backlog went on. The quiet tap then measured the starved cluster, and cut itself. The first guess was the rule for late floods, whose mend did not help. The tap's log showed the cut.

**Fix.** A source compares its debt with the most that the leading ones have owed in the present backlog.

**Cost.** A second, smaller flood in that backlog is cut only once it has grown to a quarter of that, or the backlog has ended.

**Tests.** That script, which then held in 32 runs of 32.

**A doubt.** Four scripts on lasting floods held in the full run of the tests before this fix, and failed in the one after it. Run apart, `lasting-flood-costs-only-itself.py alerts` then held in 2 runs of 2 before it, and in 2 of 3 after.
The failure refused honest connections. A lone tap is its own leading debt, so it can now pass for a bystander of its own backlog, which may be the cause. Comparing the most that the source itself has owed with the most that the
leading ones have would end that. A build with that held in 2 runs of 2, which proves nothing yet, so it was left out.
The cause was [another](late-cluster-blames-honest-connections.md).
