# A burst of alerts took a keeper past its memory
**Found by** the check under load.

**How it showed.** A file of 28 MB with 400,000 alerts took a keeper to 866 MiB of 512.

**Cause.** The central partition made alerts as fast as updates came, however few the log had taken. Saved ones stayed behind any tally that waited, and a standby or a replay held all since the last image.

**Fix.** A leader applies nothing while 8,192 outputs are unsaved. Saved alerts are dropped at once, on followers by what control says is saved. The same file now peaks at 210 MiB.
The incidents and index of the alert log are still bounded only by their count.

**Test.** `saved_alerts_are_not_held_behind_a_tally_that_waits` and `a_leader_with_too_much_unsaved_output_…`.
