# The simulated card counted frames that passed while its link was down

**Found by** `a_writer_whose_link_goes_down_waits_…`, which broke `RefusalsCounted` on 520e6a18.

**How it showed.** All 2,861 frames were accepted, and 45 more counted as missed.

**Cause.** It lay in the simulator. A running capture's counter left out the frames of a second in which the link was down, but a new capture's began at all frames that had passed. In this draw the ingress was started once more at the end, and rightly counted the difference.

**Fix.** Both leave them out, as a real card does. No checker and no test has changed.
