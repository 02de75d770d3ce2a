> Replaced: [a folder's name now holds on one machine](../spool-folders-and-their-machines.md).

# A copied spool gives up a running ingress
**Found by** the script `waits/copied-spool-gives-up-a-running-ingress.py`. 1,870 frames counted as missed, though the first ingress had them.

**Cause.** The copy has the first one's lock file with no lock on it, which passed for proof of its end.

**Fix.** An ingress asks the kernel whether that process still has its lock open. On another machine, a copy of a running ingress's folder equals the folder of one that died at that moment, so the manual warns of it.

**Test.** `an_ingress_on_a_copy_of_a_running_ones_folder_gives_none_of_its_frames_up`
