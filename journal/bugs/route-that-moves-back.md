# A route that moved to another tap and back hid logins from the cluster alone
**Found by** the check of the clients, with a real Redis server and on the project's LDAP captures: 30 of 12,000 connections differed, each with two moves or more.

**Cause.** Such a reader gets a stretch of bytes after each segment that its probe knows. The other tap saw the segment that began a new stretch. The first knew the direction, took its stretch
for over, and shipped nothing. The random comparison missed it, since none of its scripts had so short a stretch.

**Fix.** At a hole, a source that knows a dialogue in the direction starts a new stretch of the longest kind, 16 KiB.

**Cost.** Each hole in SMB, LDAP, Redis or a database's connection ships up to 16 KiB more. TLS is left out, since its reader never starts again.

**Tests.** `a_route_may_move_to_another_tap_and_back`, and `logins/route-that-moves-back-*`.

## The cluster alone raised `overlap_conflict`
**Found by** the check of the clients, as a lead. Random routes with repeated segments and two clocks showed it in 3 of 60,000 connections. The offloaded checksum is not needed.

**Cause.** A segment from before a reader's stretch was kept for comparison, though a source may leave out its bytes. A whole copy then disagreed with the filler.

**Fix.** Only segments with unread bytes are kept. 150,000 such connections then had no conflict.

**Test.** `copies_from_before_a_stretch_do_not_disagree_for_what_a_tap_leaves_out`.

**Left.** A source that has never known the direction ships only text after a hole, so a binary value can leave the workers a hole: `known_issue_a_binary_value_…`, and 5 of 30,000 random connections.
Shipping 16 KiB after every hole of every transfer would close it, and was not tried.
