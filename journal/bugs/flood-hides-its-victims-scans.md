# A refused flood hid all scans that came from its victims
**Found by** a tester of the limits, with `flood-hides-scans-from-its-victims.py`. While SYNs to a /16 were refused, none of 60 bots in it was named, though none of their frames was refused.

**Cause.** A flood's blind spot covered both directions of any flow between its prefixes. But a refused SYN is no answer to a SYN that went the other way.

**Fix.** Where a try's SYN was seen, its roles are sure. A flood of SYNs then excuses it only from the client's side, and one of SYN-ACKs only from the server's. Other events are excused as before, since their roles may be swapped.

**Cost.** None that is known.

**Test.** That script, and `nor_does_it_hide_the_scans_that_come_from_its_victims`.
