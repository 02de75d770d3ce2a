# A healthy upgrade advises a seal
**Found by** the script `deploy/healthy-upgrade-advises-a-seal.py`.

**Cause.** The new keepers never hear the old build's ingress, which passed for a lost standby until it had ended.

**Fix.** For its first 13 s, a leader does not name a stream that it has never heard, if another runs in its folder.

**Test.** `no_seal_is_advised_at_first_for_a_predecessor_that_restarted_keepers_never_hear`
