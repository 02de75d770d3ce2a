# Elections kept an overload from being refused
**Found by** the check under load.

**How it showed.** With a new leader of control every 12 s, alerts fell 50 s behind, `lag_ms` said 4 s, and nothing was refused.

**Cause.** Each leader timed the lag from its own first step.

**Fix.** Every member of control hears the lag from its keeper, and a new leader goes on from there.

**Test.** `shedding::elections_in_control_neither_hide_the_lag_…`.
