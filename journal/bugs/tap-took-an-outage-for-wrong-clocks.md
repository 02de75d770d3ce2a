# A live ingress took an outage of control for wrong clocks
**Found by** the check of the core. With control away for 30 s and an election in the tap's journal, the ingress exited and blamed the keepers' clocks.

**Cause.** The journal's new leader had only an old reading of the time, and said that a batch was ahead. The ingress checked that against a reading just as old.

**Fix.** It judges only while it hears control. Until then its frames wait in the spool, which costs nothing.

**Test.** `record/control-outage-ends-a-tap-as-ahead.py`.
