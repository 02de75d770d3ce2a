# Reloads of a writer and its standby left a ring with no holder
**Found by** the tester of the way in. The next crash of that successor cost 1,160 frames and 6 of 37 alerts.

**Cause.** A tap had four addresses for holders, those four processes needed six, and a holder that could not start was never tried again. Nor was one that had been killed, or that had not got all of its descriptors.

**Fix.** There are 128 addresses, and a ring that has no holder at two surveys in a row gets a new one.

**Tests.** `taps/reloads-leave-*` and `a_holder_that_ends_is_replaced`.
