# A grant from the old authority made the old storage key the newest
**Found by** the check of the operator's tools, as a lead.

**Cause.** Each grant wrote the key's file with the present time, and the latest key encrypts. So a keeper went back to the key that was being given up.

**Fix.** A sound file of that key is left as it is. The manual now also says that earlier copies of the data need the old key.

**Test.** `a_key_that_is_added_takes_over_and_the_old_one_still_decrypts`.
