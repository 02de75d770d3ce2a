# After a restart, a new source took an old one's flows
**Found by** the checks of the core and of records of 0.7.0.

**How it showed.** A source whose name sorts earlier joined after a restart. Open flows were stored under its name, and ended with its input, so `flow_ended` differed from the reference.

**Cause.** A name's number is reused 15 minutes after it was last known to be ranked. A loaded recorder knows no ranks, and numbered the newcomer first.

**Fix.** The ranked names that it knows are renewed before any number is given out.

**Cost.** None.

**Tests.** `history/a-new-source-takes-an-old-ones-flows-after-a-restart.py` and `history/new-source-takes-the-name-of-open-records.py`.
