# A later tap doubled a quick refusal
**Found by** a check with two taps 50 ms apart: 10 refusals by MySQL counted as 20.

**Cause.** A connection whose readers were done left no numbers, so its copy was read as a new one. Behind a firewall, a handshake after a close was never a twin. The copy's SYN also started another flow, with its own attempt.

**Fix.** A connection that has raised an event is kept for 1 s. A handshake after a close may be a twin, and the sum of the client's bytes decides. A flow that replaces a closed one within 250 ms raises no start and no verdict on its attempt.

A first attempt remembered every SYN's numbers for 250 ms. That took a flood's flows past their 80 bytes.

**Test.** `copies::` in the flow crate shows every recorded dialogue twice, at nine delays, with and without a firewall.
