# A file filled every disk, and the cluster stopped for good
**Found by** the check under load.

**How it showed.** With no fault, a file with a flood left disks of 1 GiB without a free byte. Disks of 60 MiB needed no flood.

**Cause.** Sources waited only while called checkpoints were under way, and then got 64 MiB more, however little was free. Only memory limited the state, and logs were trimmed in steps of 8 to 32 MiB.
A file that was rationed for memory ignored the disks altogether, and a dead keeper's free space still counted for its groups.

**Fix.** Control keeps back what trimming needs, and a source's credit, the calls for checkpoints and the steps of trimming all shrink with what is left. State is limited by a disk's size as by memory, floods first.

**What failed.** A fixed limit of a quarter of the disk refused frames on disks that were under half full, so the limit goes by the logs' measured size. A limit by free space would refuse frames that could wait for another program to free it.
Disks that are given less room than one round of checkpoints still fill again.

**Test.** `floods::so_does_one_that_would_fill_the_disks` and `disks_without_a_free_byte_…`, on simulated disks that now have a size.
