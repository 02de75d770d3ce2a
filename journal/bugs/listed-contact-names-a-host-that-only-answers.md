# `listed_contact` named hosts that only answer
**Found by** a check in which a listed address asked 20 servers over UDP.

**Cause.** Any UDP flow's first sender passed for its client.

**Fix.** A datagram from a service's port to a client's is an answer. So is one to a port from which the listed address has just asked, as in TFTP.

**Test.** `an_answer_is_no_try`.
