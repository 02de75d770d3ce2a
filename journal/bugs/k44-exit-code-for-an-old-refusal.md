# K44: an old refusal made every later ingress of a tap exit with 3
**Found by** the checks of live taps and of the record, as a clean handover that exited with 3.

**Cause.** The exit code came from the source's totals, which cover all its ingresses.

**Fix.** A tap leaves out the refusals that the journal gained while it was not the writer. The receipt still has the totals. It costs nothing.

**Test.** `only_the_ingress_that_refused_frames_exits_with_3` in `crates/seine/tests/cluster/reload.rs`.
