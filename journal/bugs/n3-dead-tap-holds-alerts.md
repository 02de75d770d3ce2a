# N3: a tap that stays away costs either frames or the delay
**Found by** the list of promises: the manual excused the refusal of a tap that was away for over 12 s.

**Cause and fix** are those of [K13](k13-tap-left-behind.md). The excuse is gone from the manual.

**What has no fix.** No alert can be decided without that tap's frames, and nothing tells a cut from a crash. So a dead tap with no standby now holds all alerts
until `seine seal` ends it, which misses the 15 s. `source_lost` names the tap and the command.

**Tests.** `known_issue_a_dead_tap_with_no_standby_holds_all_alerts_until_it_is_sealed` shows it, and
`a_crashed_ingress_that_is_restarted_and_a_dead_machine_with_a_standby_keep_the_delay` shows the two cases that keep the delay.
