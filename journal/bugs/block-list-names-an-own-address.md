# The block list named an address whose network had just been given
**Found by** a check of the clients, in 3% of tries.

**Cause.** The alert log's leader left out the networks of its own copy of control's map, which can be behind.

**Fix.** Whoever asks for the list gets the rules from a quorum of control, and leaves those networks out itself.

**Test.** `delivery/own-address-stays-blocked-after-its-network-is-named.py`.
