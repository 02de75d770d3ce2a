# `listed_contact` named a TFTP server, and one probe hid a beacon
**Found by** a check in which a listed address asked from one port every 20 s, and another in which it probed a host 30 s before that began to call it.

**Cause.** Answers were excused for a minute from a flow's start. That is too short for a flow that goes on, and too long for most services.

**Tried and undone.** In TFTP, SSDP and WS-Discovery each answer renewed the minute, and elsewhere the excuse lasted 10 s. Its check named an honest SIP device, and hid a beacon for good behind one probe of TFTP.

**Fix.** The event `flow_repeated` shows that a UDP flow goes on. So each request renews the excuse, which lasts 15 s from its event, and a flow that began as an answer is judged again a minute later.
A ping excuses nothing. A host that begins within that time and gets replies stays unnamed: its headers are those of a transfer by TFTP.
Its twin, a one-way stream that answers one request for over 75 s, is named, as in 6cdc6deb.

**Failed attempt.** At first the event was only for one-sided flows, and `contact_lost` went unheard. That named STUN servers, and TFTP servers that were asked twice.

**Cost.** With a list loaded, a worker tests each UDP flow against it every 4.3 s.

**Tests.** `each_request_from_one_port_…`, `a_probe_excuses_no_later_try` and `a_flow_that_begins_as_an_answer_…`, which were known issues. The flows' model has the event.
