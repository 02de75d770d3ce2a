# A refused flood's sample came too early, and grew unfelt
**Found by** `a_floods_share_does_not_swing_at_an_election`, when a change had moved its cut by 0.3 s.

**How it showed.** Alerts were 1.3 s late 19 s after the cut, where the scene allows 1 s.

**Cause.** A flooded tap empties its spool as soon as it is cut, while the honest tap's backlog is still held. Its own wait was then short, so its sample began, and slowed the catching up.
By reading, the sample also could not rise for 5 s after any small cut, while its probe went on doubling. It then jumped tenfold.

**Fix.** The probe also counts how far the source is ahead of the saved time. The sample follows it at once, and doubles every 2 s in place of 1.5.

**Test.** That scene. In nine runs of it and its two siblings, alerts took at most 0.55 s while a sample swelled.
