# `listed_contact` named a TFTP server, and one probe hid a beacon
**Found by** a check in which a listed address asked from one port every 20 s, and another in which it probed a host 30 s before that began to call it.

**Cause.** Answers were excused for a minute from a flow's start. That is too short for a flow that goes on, and too long for most services.

**Tried and undone.** In TFTP, SSDP and WS-Discovery each answer renewed the minute, and elsewhere the excuse lasted 10 s. Its check named an honest SIP device, and hid a beacon for good behind one probe of TFTP.

**Open.** A fix needs an event for a UDP flow's later requests. See `known_issue_answers_from_new_ports_…`, `known_issue_a_probe_excuses_…` and `known_issue_a_flow_that_begins_as_an_answer_…`.
