# A listed scanner on a service's port got its target named
**Found by** a check in which a listed address sent UDP from port 53 to 27015, and the host answered.

**Cause.** `listed_contact` took a flow's second side for its client if it sent to a service's port, as if two taps had swapped the stamps. It also awaited no answer from a new port after such a probe.

**Fix.** A listed address that sends first has asked, whatever its port. So a UDP try whose answer is stamped first is missed again: its headers are those of this scan.

A bound on the delay would not tell them apart. A host beside the tap answers within the 2 ms by which taps' clocks may differ.

**Test.** `an_answer_to_a_services_port_is_no_try` and `a_services_port_may_be_answered_from_a_new_port`.

**Tried and undone.** DNS says in its bytes who asks, so each query was counted, in either order. That named a host which only echoed a probe: `the_echo_of_a_query_is_no_try`.
To spare flows in which the listed address had asked did not pass that test either.

**Fixed for DNS and SNMP.** A query counts if it is the host's first packet in a flow that began with a response, and its port is no other service's. A response to a listed address is no try.
The tests are `a_query_is_a_try_and_its_answer_none_in_either_order` and `nor_is_it_after_the_echo_of_a_response`. SIP and DNS's errors other than NXDOMAIN raise no event that could tell.
For a protocol that Seine does not read, the two cases stay the same frames.
