# K40: the status hid a replica that was cut off
**Found by** the check of the record. With one link cut, seven of nine groups had no spare replica under "Keeping up."

**Cause.** A leader reported only the learners that did not answer, and the keeper was up through a relay.

**Fix.** It reports voters too, and the status says `keeper_down` with the group. Such a keeper gets no further replicas meanwhile.

**Test.** `record/status-hides-a-replica-that-is-cut-off.py`.
