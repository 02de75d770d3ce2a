> Replaced: [a folder's name now holds on one machine](../spool-folders-and-their-machines.md).

# A copied spool folder gave up the other machine's frames
**Found by** the check of live taps. A tap moved to another machine with a copy of its folder, and the first returned as its standby. While that was paused, the second passed a gap at once: 213 of 2,080 frames were missed.

**Cause.** The copy has the folder's name. A silent stream that names this folder and holds no lock in it counts as ended.

**Fix.** A stream of another machine that control still hears, under this name and with no lock here, proves a copy. Each side then drops the name and any copied lock, and its next process takes a new name.

**Cost.** A successor in another container speaks for its dead predecessor only once control has stopped naming that, which takes up to 2 s.

**What remains.** A copy that never hears the original for 2.4 s looks like a volume that has moved from a dead machine, and must not wait for that one.

**Test.** `a_copy_of_a_folder_on_another_machine_…`, with a copy of an ended ingress's folder and of a running one's.
