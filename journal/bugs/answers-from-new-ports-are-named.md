# `listed_contact` named a TFTP server, and one probe hid a beacon
**Found by** a check in which a listed address asked from one port every 20 s, and another in which it probed a host 30 s before that began to call it.

**Cause.** Answers were excused for a minute from a flow's start. That is too short for a flow that goes on, and too long for most services.

**Fix.** In TFTP, SSDP and WS-Discovery each answer renews the minute. Elsewhere the excuse lasts 10 s.

**Left.** A flow that the host begins within the excuse is never judged again, since a UDP flow raises no later event: `known_issue_a_flow_that_begins_as_an_answer_…`.

**Tests.** `answers_from_new_ports_are_no_tries_…` and `a_probe_excuses_no_later_try`.
