# One missed segment dropped all the logins that waited behind it
**Found by** the check of the clients: 27 refusals of Redis named nobody, also in `seine detect`.

**Cause.** A reader's stretch is measured from the hole. A refusal beyond it started the stream anew, and the bytes that waited went with the old stream, unread and uncounted.

**Fix.** Those bytes, and the segments that are held for their turn, are read first, with their holes as gaps. The stream starts anew only if the segment is still out of reach. It costs nothing.

**The check of this fix** found that held segments were also read where no hole lay before them. With two taps 20 ms apart, LDAP's replies then came before their binds, and honest users were named. That now takes a hole.

**Tests.** `logins/ldap-reply-before-*`, `what_waits_behind_a_hole_is_read_before_a_stream_starts_anew`, and `logins/missed-segment-drops-*`.

**The next check** found that the hole may be in the other direction, and that reading early marked the client as silent, so that later replies no longer waited. Both are mended (`logins/missed-ldap-request-*`).
