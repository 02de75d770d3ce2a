# A route that moved to another tap and back hid logins from the cluster alone
**Found by** the check of the clients, with a real Redis server and on the project's LDAP captures: 30 of 12,000 connections differed, each with two moves or more.

**Cause.** Such a reader gets a stretch of bytes after each segment that its probe knows. The other tap saw the segment that began a new stretch. The first knew the direction, took its stretch
for over, and shipped nothing. The random comparison missed it, since none of its scripts had so short a stretch.

**Fix.** At a hole, a source that knows a dialogue in the direction starts a new stretch of the longest kind, 16 KiB.

**Cost.** Each hole in SMB, LDAP, Redis or a database's connection ships up to 16 KiB more. TLS is left out, since its reader never starts again.

**Tests.** `a_route_may_move_to_another_tap_and_back`, and `clients/route-that-moves-back-*`.
