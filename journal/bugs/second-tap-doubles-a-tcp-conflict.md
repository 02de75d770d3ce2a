# A second tap doubled each TCP conflict
**Found by** a check with two taps 5 ms apart: five conflicts raised `tcp_overlap`.

**Cause.** The server's acknowledgement made the connection forget both copies before their second sights came.

**Fix.** A direction remembers where its last anomaly ended. Acknowledged bytes before that raise no other.

**Test.** The scene `conflicts` of `copies::`.
