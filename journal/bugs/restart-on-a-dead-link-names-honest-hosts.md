# A reload or restart on a dead link named honest hosts
**Found by** the tester of the way in. The answers' link was down for 12 s, and a SIGHUP after 3 s got all three honest clients named. 0.6.0 had it.

**Cause.** A link that has never been up is taken for a spare, and only the process knew whether it had been.

**Fix.** The writer blinds a chunk whose link is down if the journal has a frame of that source from the last 10 minutes, unless the tap is known to carry both sides. Under `any` or a bond the source goes on having frames, so the links that were up or have fallen are noted in the spool's folder.

**Tests.** `taps/restart-on-a-dead-link-*` and `the_next_process_knows_which_links_…`.
