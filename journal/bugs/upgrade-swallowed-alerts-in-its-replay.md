# An upgrade in mid-attack lost alerts that both builds raise
- **Found by** the check of the operator's tools. Ten hosts scanned SCTP ports in a way that only the new build counts, and after the upgrade TCP ports. None was named.
- **Cause.** The new workers replay up to 30 s from the old checkpoints, with new verdicts. The store passes over what they report for that time, but a shard remembered that the key had fired, and kept quiet for the window.
- **Fix.** Up to the time of the upgrade, a shard forgets its firings after each burst of at most a second. A first fix forgot them only at that time, and its check lost the alerts of a backlog. The central partition has the last word, so none is raised twice.
- **Not covered.** An attack that only the new build sees, and that ends before the upgrade, is not named, as 0.4.0 did not name it. Nor is one whose last event shares a burst with such a firing. By reading, a partition that replays its own log could fire anew too, where scores fade otherwise than in 0.4.0.
- **Test.** `upgrades/upgrade-swallows-*` and `upgrades/upgrade-with-a-backlog-*`, which fail without the fix.
