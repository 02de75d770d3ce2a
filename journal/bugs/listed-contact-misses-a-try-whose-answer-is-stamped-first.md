# `listed_contact` missed a try whose answer was stamped first
**Found by** a check with one tap's clock 2 ms behind: none of 20 hosts was named.

**Cause.** The rule looked only at a flow's first packet.

**Fix.** A flow that began with a SYN-ACK counts once it has a contact, which needs the host's SYN. For pings, the new event `flow_joined` shows the second side's first packet. In UDP the first sender still passes for the client, since [ports prove nothing](listed-scanner-on-a-service-port-gets-its-target-named.md).

**Test.** `its_answer_may_be_stamped_first`.
