# One tight disk held a reshape that the other keepers could do
**Found by** the check of the fixes to full disks, which had caused it.

**How it showed.** With 45 MiB free on one keeper of five, a reshape stayed in `needs_disk`.

**Cause.** Members were chosen first, and their room was checked afterwards.

**Fix.** Keepers that lack the room are chosen last.

**Test.** `taps::reshapes::a_reshape_does_without_a_keeper_whose_disk_is_tight`.
