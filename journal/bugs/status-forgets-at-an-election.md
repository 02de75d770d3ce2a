# K40, J21, N36: the status forgot at an election
**Found by** the checks of the core and of live taps.

| How it showed under a new leader | What it had not inherited |
|---|---|
| The delay was the whole time since a paced file began. | The saved time |
| The totals fell to 0 while the store had no leader. | The store's last report |
| `source_late` ended early. | When the count last grew |
| A bursty tap was `tap_silent` in a usual pause. | Its longest pause |

**Cause.** Only the leader's memory held these.

**Fix.** Each step of the horizon also commits the store's totals and the time, and every replica works out from the steps what each source has done of late. That replaced the
leader's guesses at whether a loss that it found was old. A status adds what has been heard since the last step.

**Cost.** About 50 more bytes in each step, and one more step after the last. Totals that are under half a second old can still step back while `totals_unknown` shows.
A loss shows for 30 s by the keepers' median clock, so it can end early if most of them leap.

**Tests.** `a_new_leader_shows_no_delay_that_alerts_did_not_have` and `a_new_leader_has_the_totals_though_the_store_is_away` in `testing/sim/src/elections.rs`, `delay/election-*` and `live/election-*`.
