# Scripts that became scenes of the simulator
`testing/bugs/fixed.txt` had 554 cases on real processes and real clocks. Each has a small chance of failing for no reason, and together they refused about
every second run of CI. Many showed a bug in `cluster`, which has no I/O, and spent their time in sleeps.

| Option | Result |
|---|---|
| Delete each script whose fix came with a test in the simulator | Rejected for all but two. Those tests have the small tuning, other shapes, shorter faults and a supervisor that restarts each ingress, so few are plainly as strict. |
| Port each script step by step | Chosen. A [scene](../testing/sim/README.md#scenes) has the script's keepers, worker nodes, taps, tuning, rate of scanners, faults and times. |

Each scene runs on three seeds. It differs from its script in these ways:

- It has no sockets, threads, signals or files. A cut loses frames, where TCP would have sent some again. SIGTERM is `Input::Stop`, and a link's state comes from the fake interface.
- Work takes no time, so a delay is the protocol's alone. The tests in `seine/timed`, the drills and the outside check still judge real delays through faults.
- It always has 64 shards, where some scripts had 16, 32 or 256. Its scanners send 26 probes, where some sent 30. Each tap has its own process.
- The keepers' scenes save their alerts from a tap, not from a file. A wait until the status is whole stands for `keepers wait`, and a request for `keepers remove`, `scale`, `seal` and `rules apply`.

*Whole* means that every frame of every wire is accepted, none is refused or missed, and the log equals the reference's alerts field for field. *On time* adds
that no alert was read more than 14 s after its timestamp. The last column names the [broken fixes](#broken-fixes) with which the successor failed.

| Script | Cases | Successor | The script required | The successor requires | Failed with |
|---|---|---|---|---|---|
| `record/cuts-at-two-leaders-hold-all-alerts` | | `cuts::two_leaders_are_cut_from_each_others_group` | 15 s | Whole and on time | relay |
| `record/leader-that-holds-a-cut-replica-holds-all-alerts` | | `cuts::a_leader_is_cut_from_a_group_of_which_it_holds_a_replica` | 15 s | Whole and on time | relay |
| `record/outage-leaves-no-fit-leader` | | `cuts::a_leader_is_cut_from_a_group_soon_after_all_its_members_were` | 15 s in the second cut | Whole, and 14 s in the second cut | relay |
| `record/only-working-node-is-never-quarantined` | | `cuts::the_only_working_node_is_cut_from_the_journal` | 15 s | Whole and on time | relay and quarantine |
| `record/idle-node-that-is-cut-off-keeps-all-shards` | | `cuts::the_only_working_node_dies_and_its_heir_is_cut_from_the_journal` | One alert in 32 s | Whole and on time. Each idle node is cut in a run of its own. | relay |
| `record/quarantine-keeps-the-last-worker-out` | | `cuts::a_worker_node_that_was_cut_from_the_journal_is_the_last_one_left` | 15 s | Whole and on time | relay and lift |
| `record/two-cut-worker-nodes-hold-all-alerts` | | `cuts::two_of_four_worker_nodes_are_cut_from_the_journal` | 15 s | Whole and on time | relay and quarantine |
| `record/worker-cut-from-a-partition-holds-all-alerts` | | `cuts::all_but_two_worker_nodes_are_cut_from_a_partition` | 15 s | Whole and on time | relay and quarantine |
| `record/two-workers-cut-from-a-partition-hold-all-alerts` | | `cuts::all_but_two_worker_nodes_are_cut_from_a_partition` | 15 s | Whole and on time | relay and quarantine |
| `record/writer-cut-from-its-journal-keeps-the-tap` | | `cuts::a_writer_with_a_standby_is_cut_from_its_journal` | None missing, 15 s on the other tap | Whole and on time | relay and takeover |
| `record/status-hides-a-replica-that-is-cut-off` | | `cuts::a_replica_that_falls_behind_for_a_cut_from_the_leader_is_a_problem` | One of five statuses does not hide it | No status in those 5 s hides it | unnamed |
| `record/restart-passes-a-standby-that-is-cut-off` | | `standbys::the_writer_restarts_while_the_standby_is_cut_off` | None missing | Whole | gap |
| `record/election-forgets-a-standby-that-is-cut-off` | | `standbys::the_writer_restarts_with_controls_leader_while_the_standby_is_cut_off` | None missing | Whole | gap |
| `record/restart-passes-a-displaced-writer` | | `standbys::the_standby_takes_over_and_restarts_while_the_writer_is_cut_off` | None missing, no frame missed | Whole | gap |
| `record/leaving-standby-ousts-a-sound-writer` | `two`, `two old`, `two untied` | `standbys::a_new_standby_is_stopped_while_the_writer_is_cut_off` | None missing | Whole | gap |
| `taps/stopped-standby-variants` | only `heir` | `standbys::a_standby_is_stopped_while_a_writer_that_began_as_a_standby_is_cut_off` | None missing or extra, an exit in 12 s | Whole, and that exit | farewell |
| `record/writer-yields-to-a-standby-that-leaves` | | `standbys::the_writer_wakes_just_as_a_stopped_standby_has_taken_over` | None missing | Whole | ousted |
| `record/rule-change-spoils-a-cut-standbys-frames` | | `standbys::a_rule_comes_to_read_more_and_the_writer_dies_while_the_standby_is_cut_off` | No scan missing | Whole. Of the applied rules it has only the pattern. | whole |
| `taps/stale-rules-take-over-from-a-sound-writer` | plain | `standbys::an_ingress_returns_with_stale_rules_beside_a_sound_writer` | No scan missing, no frame refused | Whole, with the same pattern | not seen |
| `taps/stale-rules-take-over-from-a-sound-writer` | `outage` | `standbys::an_ingress_starts_in_an_outage_without_the_rules_beside_a_sound_writer` | The same | The same | not seen |
| `taps/standby-restarted-in-an-outage-never-takes-over` | | `standbys::a_standby_that_restarted_in_an_outage_gives_alerts_after_the_writers_death` | Saved or provisional time goes on in 30 s | The same | not seen |
| `record/standby-stopped-in-an-outage-holds-a-later-restart` | | `standbys::a_standby_that_was_stopped_in_an_outage_holds_no_later_restart` | Saved time goes on in 20 s | The same | neighbours |
| `record/lost-standby-is-no-problem` | | `standbys::a_standby_that_is_cut_off_is_a_problem` | After 15 s it is counted, or any problem is named | It is not counted, and a problem names its tap | unnamed |
| `record/young-capture-spoils-a-takeover` | plain, `standby` | `standbys::the_writer_of_a_quiet_tap_is_paused_while_either_capture_is_young` | None missing | Whole | gap |
| `delay/young-standbys-that-die-in-turn-make-alerts-late` | | `standbys::young_standbys_that_die_in_turn_make_no_alert_late` | Saved time is never 15 s old | The same | not seen |
| `record/link-down-passes-a-standby-that-is-away` | plain | `mirrors::the_writers_link_flaps_while_the_standby_is_cut_off` | None missing | Whole | gap |
| `record/link-down-passes-a-standby-that-is-away` | `outage` | `mirrors::both_links_flap_in_turn_in_an_outage` | None missing | Whole | gap |
| `record/stop-after-a-link-down-gives-up-a-standby` | | `mirrors::the_writer_is_stopped_after_such_a_flap` | None missing | Whole | gap |
| `record/standby-that-fills-a-gap-writes-past-its-own` | | `mirrors::flaps_that_overlap_in_an_outage_cost_only_the_chunks_that_both_lack` | As many frames as the writer saw | The same | gap |
| `record/standby-whose-link-is-down-ousts-the-writer` | | `mirrors::a_standby_whose_link_stays_down_is_heard_first_after_an_outage` | As many frames as the writer saw | Whole | ousted |
| `live/blind-standby-relieves-writer` | | `mirrors::the_writer_is_paused_beside_a_standby_whose_link_was_never_up` | None missing, no frame lost | Whole, and the writer is not started again | gap |
| `taps/standby-takes-a-starting-tap-and-loses-frames` | | `mirrors::standbys_that_start_a_moment_before_their_writers_cost_no_frame` | No frame given up, in three rounds of six taps | Whole, in nine rounds. The standbys lead by 0, 5 and 50 ms. | not seen |
| `live/restart-while-reply-link-is-down-names-clients` | `crash` | `mirrors::the_tap_of_the_answers_restarts_while_its_link_is_down_and_no_client_is_named` | No alert | The same, and also after SIGTERM | link, after SIGTERM |
| `live/restart-refuses-first-second` | | `restarts::an_ingress_that_is_started_again_at_once_loses_none_of_its_first_second` | No frame refused, each scan from 0.15 s after the gap named | The same | hold |
| `live/crash-in-an-outage-withholds-a-whole-scan` | | `restarts::a_crash_in_an_outage_withholds_no_scan_that_was_watched_to_its_end` | The scan is named | The same | silence |
| `live/ingress-in-outage-guesses-rules` | | `restarts::a_first_ingress_that_starts_in_an_outage_keeps_what_the_clusters_rule_reads` | Not both a missing alert and a refusal | Whole | whole |
| `record/election-restarts-the-wait-for-a-dead-tap` | plain, `rolling` | `waits::the_wait_for_a_dead_tap_does_not_start_again_at_an_election` | 1 s before, 15 s after | The same, and each scanner is named | untimed |
| `record/second-dead-tap-doubles-the-wait` | | `waits::a_second_dead_tap_does_not_double_the_wait` | 15 s | The same, and each scanner is named | first and untimed |
| `known/long-pause-loses-the-taps-frames` | | `waits::one_of_two_taps_is_paused_for_45_seconds` | None missing or extra | Whole | leave |
| `verdicts/silent-reply-tap-hides-scanners` | | `waits::a_tap_of_answers_that_has_nothing_to_carry_hides_no_scanner` | None missing or extra | Whole | not seen |
| `record/control-outage-ends-a-tap-as-ahead` | | `waits::control_has_no_quorum_for_36_seconds_while_a_journal_elects_a_leader` | None missing, no exit | Whole, no exit | ahead |
| `record/tap-started-in-outage-loses-its-spool` | | `waits::a_tap_starts_while_both_are_cut_off_and_returns_last` | None missing | Whole | hold |
| `live/tap-started-in-outage-loses-spool` | | `waits::two_taps_start_in_an_outage_and_are_heard_a_second_after_its_end` | None missing, no frame refused | Whole | hold |
| `record/new-tap-ends-the-wait-after-an-outage` | | `waits::a_new_tap_does_not_end_the_wait_after_an_outage` | None missing | Whole | hold |
| `record/flap-after-a-taps-restart-ends-the-wait` | | `waits::a_flap_after_a_taps_restart_does_not_end_the_wait_for_another` | None missing | Whole | hold |
| `record/lone-tap-restarted-at-an-election-is-refused-as-late` | | `waits::the_only_tap_is_restarted_as_controls_leader_dies` | No frame refused in three rounds | The same in nine | hold |
| `live/taps-that-start-in-turn-hold-all-alerts` | | `waits::sixteen_known_taps_that_start_in_turn_hold_no_alerts` | 5 s from the scan | The same, and whole | anew |
| `live/election-calls-bursty-tap-silent` | | `waits::a_new_leader_knows_the_usual_pauses_of_a_tap` | No `tap_silent` 10.7 s after the kill | None then or before | pauses |
| `record/election-between-near-clocks-hides-scans` | | `clocks::the_lead_moves_between_clocks_that_are_a_little_off` | Each scanner named | The same | own |
| `record/one-slow-clock-and-a-reboot-hide-scans` | | `clocks::the_leader_reboots_beside_a_clock_that_is_five_seconds_slow` | Each scanner named | The same | earlier |
| `record/slow-clock-throws-time-ahead` | plain | `clocks::the_leader_reboots_beside_a_clock_that_is_a_day_slow` | Both scans named, and dated within 5 s | The same | earlier and stored |
| `record/slow-clock-throws-time-ahead` | `all` | `clocks::all_clocks_are_a_day_slow_and_are_then_put_right_or_nearly_so` | The same | The same | carry |
| `record/slow-clock-put-nearly-right-throws-time-ahead` | | `clocks::all_clocks_are_a_day_slow_and_are_then_put_right_or_nearly_so` | The same | The same | carry |
| `record/outage-drops-the-lead-over-the-clocks` | | `clocks::the_lead_over_slow_clocks_outlasts_a_longer_outage` | 3 s from the scan | The same | lead and witness |
| `record/tap-restart-in-outage-drops-the-lead` | | `clocks::the_lead_over_slow_clocks_outlasts_an_outage_in_which_the_ingress_is_replaced` | Each frame accepted, each scanner named | The same | lead and witness |
| `known/late-witness-leaves-alerts-late` | | `clocks::the_only_witness_of_an_outage_is_heard_five_seconds_late` | The soonest of five alerts in 3 s | All of those and five more | witness |
| `known/returning-standby-throws-time-ahead` | | `clocks::a_standby_that_was_paused_while_time_ran_slow_does_not_throw_it_ahead` | 196 scanners named | All 240 | standing and apart |
| `known/returning-standby-while-a-tap-is-away` | | `clocks::a_standby_that_was_paused_while_time_ran_slow_does_not_throw_it_ahead` | 196 scanners named | All 240 | standing and apart |
| `record/tap-sheds-two-seconds-behind` | | `workers::a_node_that_stutters_for_100_seconds_costs_no_frame` | No frame refused, 8 s | Whole, 8 s | forecast |
| `operator/stopping-worker-keeps-a-shard` | | `workers::a_node_that_is_stopped_just_after_its_start_exits_soon` | 60 exits, each in 8 s | 180 such exits | owner |
| `record/pool-shrinks-while-the-taps-are-cut-off` | | `workers::the_pool_does_not_shrink_while_the_only_tap_is_cut_off` | 80% of the pool, at the cut's end and for 4 s | The same, also throughout the cut | spooled |
| `operator/rack-outage-refounds-alert-log` | plain, `frozen` | `keepers::all_keepers_of_an_alert_log_that_has_left_its_founders_are_away_for_70_seconds` | No saved alert gone | The log is the same, is not placed anew, and takes later alerts. Three journals give the placement that two gave the script. | place |
| `core/outage-of-three-keepers-refounds-alert-log` | | `keepers::all_keepers_of_an_alert_log_that_has_left_its_founders_are_away_for_70_seconds` | The log is the same | As above, with nine keepers. Any new placement fails it, whichever spares are chosen. | place |
| `operator/group-moved-back-to-founder-starts-empty` | plain, `reboot` | `keepers::the_only_keeper_of_an_alert_log_that_has_left_its_founder_is_removed_or_reboots` | No saved alert gone | The log is the same, and takes later alerts. Both later keepers are removed, so it must return to its founder. | place |
| `core/group-returns-to-lone-founder` | | `keepers::the_only_keeper_of_an_alert_log_that_has_left_its_founder_is_removed_or_reboots` | The log is the same, and takes later alerts | As above | place |
| `record/returning-keeper-and-its-replacement-lose-entries` | | `keepers::a_frozen_keeper_wakes_beside_its_replacement_and_the_others_pause_in_turn` | No contradicted entry, none missing, extra or changed | Whole, and no replica stops | namesake |
| `operator/second-keeper-of-one-name-splits-the-log` | | `keepers::a_dead_keeper_boots_beside_its_replacement_and_the_others_pause_in_turn` | The same | The same | namesake |
| `core/election-shows-false-delay` | | `elections::a_new_leader_shows_no_delay_that_alerts_did_not_have` | For 6 s, no more than the true delay and 3 s | An older test, with the small tuning: no more than 3 s | totals |
| `core/election-resets-totals` | | `elections::a_new_leader_has_the_totals_though_the_store_is_away` | Three totals do not fall for 3 s | An older test, with seven keepers. It now holds each status of 9 s to the same three. | totals |

## Broken fixes
Each of these changes to `cluster` was switched on alone or in a pair, and is not committed. Where a bug's own mechanism is gone, the change breaks the one that replaced it.
Of the 64 successors, 58 failed with one.

| Name | Change |
|---|---|
| relay | `Calls` asks no keeper to relay. |
| quarantine, lift | `Quarantine::review`, or `Quarantine::lift`, does nothing. |
| takeover | No stream tries because the journal has stood still. |
| gap | `Streams::may_pass` is always true. |
| farewell | One stream's `Leave` closes all. |
| ousted | A writer that is outrun exits. |
| neighbours | No ingress can tell that another has ended. |
| whole | A chunk is never encoded again from its whole frames. |
| hold | `Hold::limit` sets none, and a new session does not wait. |
| anew | An ended tap's new start counts as the end of an outage. |
| leave | A tap is left behind after 13 s, whatever the tuning. |
| untimed, first | A leader counts only the wait that it has timed, or only that for the tap at the horizon. |
| ahead | An ingress believes control's last time while it is out of touch. |
| silence | A silent tap gets a chunk every 5 s. |
| link | The journal makes no blind spot from a link's state. |
| pauses | A tap's usual pauses are ignored. |
| own | A leader's own clock counts within 250 ms of the median. |
| earlier | Of two clocks, the earlier decides. |
| carry, stored | The inherited lead, or the stored one, goes on by the clocks. |
| lead, witness | The stored lead, or a tap's count across an outage, is ignored. |
| standing, apart | A source that has gone on still witnesses the time, or nothing is taken off its count. |
| forecast | Overload begins as soon as the cluster is behind. |
| spooled | Spooled traffic does not keep the pool from shrinking. |
| owner | Any node's word that a shard is slow counts. |
| place | A group with no leader is placed anew. |
| namesake | No address or run of a keeper is checked. |
| unnamed | A keeper that is cut off, and a lost standby, are no problems. |
| totals | A leader uses only the totals that it has heard. |

**Where a successor passed** a change near its bug, its script was run once on a program with that change: 16 pairs of a script and a change, some with changes that failed nothing and are not listed. In 15 the script held too.
The other was `taps/slow-syncs-misdate-*`, with held-up readings of the clocks taken for prompt ones. Saving a keeper's map takes no time in the simulator, so the scene
could not show that bug. The script was put back, and the scene deleted. Five of the six successors that were not seen to fail are among those 15. The sixth,
`a_tap_of_answers_…`, pins a mechanism that was deleted, and nothing was tried.
The scripts of all six are back in `fixed.txt`, and each held in 30 of 30 runs.

**One find.** With the flaps of `mirrors::flaps_that_overlap_…`, 572 of 5,200 frames were lost on the first seed, though only 104 passed neither link. The script allowed 780. [It is now 156](late-taps-and-leaps.md#takeovers).

## What stays
A script stays if its point is the kernel, a signal, the command line, the API, real files, real speed or an earlier release. So do these, as the check on real processes of what
the scenes take for granted:

| Script | Shows on real processes |
|---|---|
| `delay/keeper-cut-from-another-group-*`, `delay/short-cut-clogs-*`, `files/standby-of-a-file-*` | Cuts that need a relay |
| `taps/stopped-standby-variants reset`, `delay/stopped-standby-after-a-crash-*`, `taps/standby-stopped-in-outage-*` | Standbys, SIGTERM, and that one ingress can tell that another has ended |
| `taps/writer-outruns-*`, `taps/standby-never-takes-over-*` | Links that go down |
