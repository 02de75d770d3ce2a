# A hunt named the NAT address, and not its subscribers
**Found by** the check of 0.7.0 as a user. Ten infected subscribers were one row.

**Cause.** Contacts were kept by address.

**Fix.** Where the cluster has port blocks, the archiver keeps client ports apart, and the command adds them up by the rules' own `Networks`. So the archive needs no second copy of that logic.

**Cost.** With port blocks, about one contact is sent for each flow that is found.

**Test.** `history/hunt-names-a-nat-address-for-its-subscribers.py`.
