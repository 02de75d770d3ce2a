# A SYN that the earlier tap missed doubled all logins
**Found by** a check with two taps: 10 refusals fired a threshold of 20.

**Cause.** The slower tap's SYN replaced the flow, and a connection that had lacked its SYN took it for the next one's.

**Fix.** For 1 s a connection outlives its flow, and takes a handshake whose numbers lead to its data.

**Siblings.** A late SYN made no contact (J56). A missed SYN-ACK made readers of TLS and RDP give their session up, though the SYN shows where its turns begin.

With random losses, 257 of 4,000 dialogues still differed. A close did not wait for holes where half the handshake was missing, and a direction with no SYN began at its first data, whatever the other end had acknowledged. With both mended, 20 differ.

**Still open.** In those the earlier tap misses half a handshake and that end's first data, so its stream has passed those bytes when they come: `known_issue_a_tap_that_misses_…`.
 If the earlier tap misses both halves, a hello counts twice: a lone segment is kept in no memory. If it misses the SYN-ACK, a session that asks PostgreSQL for TLS is not judged.
See `known_issue_a_late_handshake_…`.

**Cost.** None to speak of, by reckoning.

**Tests.** `either_tap_may_miss_any_frame`, which failed with four `StreamMatch` for two among others, and `or_the_whole_handshake`.

**The check of this fix** lost a success where the earlier tap had missed the request too, since the reply was read for good. A connection that has found nothing is now read again from its late handshake: `or_part_of_the_handshake_and_the_first_data`.

**The next check** found [a loss](read-again-loses-a-break-in.md) that the doubling had covered. Of its 6,000 random dialogues, 19 were right only before them, and 863 only after.

Much of what was open here is [fixed by a wait](segments-that-overtake-their-handshake.md).
