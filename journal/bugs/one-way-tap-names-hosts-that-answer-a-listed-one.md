# On a one-way tap, `listed_contact` names hosts that answer with NTP, SIP or NetBIOS (open)
**Found by** the check of taps and receivers: 20 of 20 hosts that answered a listed scanner from 123 to 123 were named.

**Cause.** With the request unseen and a service's port at both ends, only the bytes tell who asks. No reader raises an event for these answers.

**Not built.** A pattern in the rule could read them. It would put every datagram of those ports into the journal, whole, once a list is loaded.

**Test.** `known_issue_a_lone_answer_between_…`.
