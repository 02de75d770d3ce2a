# A reshape of journals filled every disk
**Found by** the check of the keepers.

**How it showed.** With the workers down and a long journal, a reshape copied it until no disk had room. On `auto`, adding a keeper was enough.

**Cause.** A new group needed only 32 MiB free, and the copy never looked again.

**Fix.** A reshape of either tier waits in `needs_disk` unless its copy fits in half of what each keeper can spare. Journals pause their copy while the disks are full.

**Test.** `taps::reshapes::journals_are_not_copied_to_disks_…`.
