# `rules apply` failed beside a `lists load`
**Found by** a check beside a job that loads a list every 0.2 s.

**Cause.** Lists share the rules' version.

**Fix.** The command tries again if only lists have changed meanwhile.

**Test.** That check, with real processes.
