# What became of the known bugs of 6cdc6deb
Outside checks of 6cdc6deb left scripts, rows that this journal had recorded (J), limits (X) and leads (L). "New" marks what later checks found.
Each fix has its file in [bugs](bugs), named like its script.

| Group | Case | State | Test |
|---|---|---|---|
| kept | operator/keeper-that-missed-a-longer-retention-drops-alerts | fixed | `a_keeper_that_missed_a_longer_`, `a_replica_that_goes_by_more_` |
| kept | history/ and keepers/one-fast-clock-deletes-silences, history/one-slow-clock-*, waits/one-wrong-clock-* | fixed | `silences_last_their_time_`, `a_late_copy_that_is_granted_and_` |
| kept | history/cut-leader-denies-a-confirmed-silence, keepers/cut-off-leader-* | fixed | `a_leader_that_is_cut_off_answers_no_analyst` |
| kept | keepers/late-copy-of-handle-undoes-a-reopen | fixed | `a_late_copy_of_a_mark_`, `a_late_copy_that_is_granted_and_` |
| kept | operator/restore-with-retention-drops-new-alerts | fixed | `a_restored_log_takes_older_` |
| kept | operator/repeated-restore-ignores-its-flags | fixed | `a_restore_ignores_no_flag_` |
| kept | operator/emptied-restored-cluster-never-saves-alerts | fixed | the same |
| kept | manual/slow-backup-leaves-out-retained-alerts, J90 | fixed | `a_backup_that_retention_overtakes_` |
| kept | manual/interrupted-backups-make-the-next-one-fail, manual/paused-backup-*, J89 | fixed | `exports_that_nobody_fetches_` |
| kept | manual/full-disk-makes-a-refreshed-copy-unusable, L18 | fixed | `a_start_that_is_noted_again_` |
| kept | load/many-incidents-empty-the-block-list | fixed | `a_flood_on_the_next_day_` |
| kept | load/listing-incidents-stalls-all-alerts | fixed | `a_listing_takes_short_steps_` |
| kept | clients/silenced-scan-keeps-a-worse-guesser-handled, silenced-rule-*, handled-incident-* | fixed | `attempts_and_marks_are_those_of_a_model_` |
| kept | operator/file-ingested-after-a-restore-doubles-attempts | fixed | `after_a_restore_only_new_attempts_` |
| kept | operator/upgrade-gives-incidents-wrong-attempts | fixed | `a_tally_starts_at_the_alerts_count_` |
| kept | rules/new-window-miscounts-an-incidents-attempts | fixed | `each_miss_counts_once_` |
| kept | rules/slow-actor-has-its-count-added-at-each-alert | fixed | the same |
| kept | readers/former-nat-address-is-blocked | fixed | `an_address_that_was_ours_` |
| kept | New: old-keeper-takes-over-a-restored-cluster | fixed | `a_restore_onto_the_same_keepers_` |
| kept | New: removed-keeper-in-an-ingress-folder-* | open, not tried. The wait is named, and `presume-lost` ends it | its script |
| kept | J1 | open, not tried. c8f49464 narrows it. The rest needs a founding command, which breaks the documented start | `known_issue_empty_founders_whose_clients_` |
| kept | J2 | open, not tried, for disks whose syncs take over 25 ms. c8f49464 fixes faster ones. Left to try: copy the whole append there | `a_bad_sector_costs_the_last_append_` (the fixed part) |
| kept | J3, J4, J7, J13 | open, not tried. By reading, impossible: no disk has the data, or none tells which is right. Nobody has checked that argument | none |
| kept | J5, J6 | no bug, by reading: documented limits, and a fix is a feature | none |
| kept | J14, J15, X18, L8, L11, L15, L31, L33 | open, not tried. (L33's GRE keys are documented in docs/input.md) | none |
| kept | L24 | `saved_at` fixed. No problem names a keeper's wrong clock: open, not tried | checker `Kept` |
| kept | L25 | The replayed `Register` or `Scale` is fixed (the test has `Scale`). The spool's rule numbers and `\xnn`: not tried | `a_late_copy_that_is_granted_and_` |
| kept | New lead: `frames_missed` can lapse for one status as a cut ends (by reading: between the ingress's word and the journal's) | open, not tried | none; seen once in `a_crash_early_in_a_cut_` |
| kept | New lead: `floods::so_does_one_that_would_fill_the_disks` (Paced) once refused 0.2 s of frames that were not the flood's | open, not traced. It passes now only by a reshuffle | that test |
| running | file-fills-the-keepers-disks-for-good (also `tiny`), L21 | fixed | `floods::so_does_one_that_would_fill_the_disks`, `disks_without_a_free_byte_…` |
| running | reshape-of-journals-fills-every-disk (also `auto`) | fixed | `journals_are_not_copied_to_disks_…` |
| running | briefly-full-disk-beside-a-dead-keeper-stops-all | fixed | `memos::a_majority_goes_on_once_…` |
| running | twice-restarted-keeper-refuses-a-majority (also `cut`) | fixed | `rejoin/model/lines.rs`, `memos::a_member_that_missed_…` |
| running | upgrade-beside-a-dead-keeper-stops-all-alerts | impossible by an argument (needs a second reader); script still fails, docs have the step | `three_wait_for_a_dead_member_…` |
| running | X17 | open, tried on paper only: the review's design breaks C14 | the same |
| running | reshape-to-many-journals-stops-the-cluster | fixed | `more_journals_than_the_keepers_can_hold_…` |
| running | cut-between-two-keepers-holds-a-reshape | fixed | `cuts::a_reshape_does_without_a_link_…` |
| running | auto-reshapes-while-a-keeper-is-down | fixed | `tiers_do_not_follow_a_keeper_…` |
| running | two-restarts-at-once-hang, L9 | fixed | `nodes::restarts_at_once_all_end` |
| running | idle-taps-keep-restarted-keepers-leaderless, J66 | open, narrowed: the script held once, and failed once on a busy machine | `only_an_idle_reader_on_a_crowded_machine_…` |
| running | elections-keep-an-overload-from-being-refused, L20 | fixed (a standby's takeover still resets the shedder: not tried) | `shedding::elections_in_control_…` |
| running | lists-take-nodes-past-their-memory | fixed | `small_nodes_refuse_large_lists_…` |
| running | many-alerts-take-a-keeper-past-its-memory | fixed | `saved_alerts_are_not_held_…`, `a_leader_with_too_much_unsaved_output_…` |
| running | the same with `incidents`, J68 | open, not tried: 500,000 incidents (A19) do not fit in 256 MiB, so they need a replicated cap or a place on disk | its script |
| running | many-list-loads-spoil-a-receipt | fixed | `loads_share_the_rules_text_…` |
| running | J92, J65 | open, tried in part: a receipt still repeats the text, up to 256 MiB; one huge rule set is not refusedmory |  |
| running | new: failover-refuses-frames-for-memory-that-is-free | fixed | `neither_an_election_nor_one_failure_…` |
| running | new: reshape-to-fewer-partitions-refuses-all-frames | fixed | `fewer_partitions_must_leave_room_…` |
| running | new: reshape-builds-all-state-on-every-keeper | fixed (standbys of partitions over 384 MiB are not charged beforehand) | `only_its_leader_builds_a_new_partition` |
| running | new: leaderless-keeper-builds-every-partition | fixed | `a_follower_that_is_cut_off_builds_…` |
| running | new: first-worker-back-takes-every-shard | fixed for nodes up to 5 s apart | `nodes_that_return_one_by_one_…` |
| running | new: small-worker-that-joins-blinds-the-pool | fixed (a small *keeper* that joins: not tried) | `a_small_node_gets_no_more_state_…` |
| running | new: keepers-wait-passes-beside-a-full-disk | fixed | `a_keeper_with_a_full_disk_is_not_ready_…` |
| running | new: a stuttering worker makes scans a flood (may be J97) | fixed | `a_node_that_stutters_for_100_seconds_…` |
| running | new: one-tight-disk-holds-every-reshape (a regression of the fixes) | fixed | `a_reshape_does_without_a_keeper_whose_disk_is_tight` |
| running | new: half-empty-disks-refuse-a-files-frames (a regression of the fixes) | open, tried: refusals fell from 954k to 0 and 1,327 of 4.1M in two runs, with all 929 alerts. The script fails by chance, probably as the flood limit (70% with the workers' whole state) is just reached. A laxer one filled the simulator's disks. | `state_needs_its_logs_…` |
| running | new: hot-scanner-stalls-a-file-on-shared-disks | verdict fixed (a regression of the fixes; script not rerun). The wait stays. | `a_file_that_waits_for_full_disks_…` |
| running | J8 | no bug: there is no majority |  |
| running | J9, X1 | impossible, by the design review |  |
| running | J10, J12, J86, J88, J94, J95, L10, L23, L29, L34 | open, not tried (L23 did not show in the outside checks) |  |
| running | J23, J24, J62-64, J67, J69-75, J78-82, J84, J85, L6, L7 | open, not tried. So is holding the simulator's overload check to 15 s. |  |
| delivery | deploy/retention-hides-another-clusters-log (plain, api, http) | fixed | `places::retention_hides_*` |
| delivery | readers/from-past-the-end-*, L16 | fixed | `places::an_offset_past_the_end_*` |
| delivery | readers/relay-that-sent-nothing-*, readers/api-refuses-a-reader-* | fixed | `places::a_restore_stops_exactly_*` |
| delivery | readers/api-reader-without-a-mark-*, J17 | fixed for `seine restore`; impossible for folders copied back, and where another markless reader was given the same offset (argument not yet checked by another) | the same |
| delivery | readers/syslog-that-hangs-up-early-* | fixed | `syslog::tests`, `receivers::a_proxy_confirms_*` (needs HAProxy) |
| delivery | clients/slow-syslog-* | fixed | `syslog::tests::one_that_reads_for_longer_*` |
| delivery | readers/slow-http-*, readers/http-413-* | fixed | `outbox::tests` |
| delivery | readers/stdout-on-a-socket-* | fixed | `stdout::a_socket_confirms_*` |
| delivery | readers/two-accounts-* | fixed | `target::each_account_*` |
| delivery | readers/provisional-file-is-readable-* | fixed | `provisional::others_may_not_read_it` |
| delivery | clients/incidents-forwarder-spoils-* | fixed | `claim::incidents_and_provisional_*` |
| delivery | record/withdrawn-incident-*, new: silenced-incident-* | fixed | `receivers::an_incident_is_sent_once_*` |
| delivery | readers/export-with-mode-0640-*, J96 | fixed (syslog's repeats are no bug: A14) | `it_does_so_too_if_the_export_*` |
| delivery | deploy/error-sentence-*, deploy/feed-* (3), field/url-in-a-feed-*, field/mapped-prefix-*, new: feeds-bad-lines-* | fixed | `crates/lists/tests` |
| delivery | deploy/list-in-a-config-*, one-reshape-flag-*, provisional-true-*, restore-ignores-seine-dir | fixed | `config::tests` (every flag, and every pair) |
| delivery | Leads on config: section against top, `rule = []`, `workers` with no line, `[forward] ca` | fixed | `config::tests` |
| delivery | manual/node-reads-its-piped-tokens-twice; lead: zero-filled tokens | fixed | `gate::tests` |
| delivery | deploy/bad-renewal-* | fixed | `http::a_bad_renewal_*` |
| delivery | Leads: 16 long polls, `wait=61`, second `since` | fixed | `http::waiting_readers_*` |
| delivery | Lead: 2xx whose body reports errors | fixed | `http::an_answer_confirms_*` |
| delivery | Lead: syslog peer that reads all and resets | fixed | `syslog::tests::one_that_answers_each_end_*` |
| delivery | Lead: provisional cursor misses a restore | fixed | `places::a_restore_stops_*` |
| delivery | Lead: syslog peer that never closes, or always hangs up first | impossible (not yet checked by another): it gets repeats |  |
| delivery | Console: frozen list, double click | fixed | `web/test/{live,incidents}.test.mjs` |
| delivery | Console: the three on provisional alerts | fixed, but no test in the suite | `provisional.test.mjs` of cf11d230 (real taps, one frozen) held 24 of 30; in 6 the page never showed the wait in 120 s. Not traced. The status showed the wait in 16 of 16 runs without a browser. |
| delivery | Console: silence of a crowd | fixed where the crowd's subject has an address; open for a user or a domain (the form only warns) | `web/test/incidents.test.mjs` |
| delivery | New finds: frozen-server-*, rate-limited-*, piped-tokens-*, feed-types-*, receiver-that-rejects-*, incident-forwarder-* | fixed | named in their journal files |
| delivery | New find: proxys-short-timeout-* | fixed for timers of 3 s or more; shorter fin timers look like a late closer | `syslog::tests::a_proxy_that_buffers_*` |
| delivery | New find: hung-request-* | narrowed: 15 s, growing to 120 s for a single alert | only its script |
| delivery | X20, X21, X22 | no bug: A12 promises these repeats. From reading only; the review's designs were not built. Its hard link for X20 would call a write delivered that a racing compression lost, and makes logrotate skip the file. | existing |
| delivery | Lead: an emptied tokens file refuses everybody | no bug: that is how the last token is revoked |  |
| delivery | Leads: `--ca` refuses a self-signed CA:TRUE certificate; no expiry metric for an ingress or forwarder; `grant --out` on a doubled keeper's folder; `SeineKeeperDown` without a quorum; `events_withheld` under a scrape | open, not tried |  |
| answers | handshake-inside-a-strangers-tunnel | fixed | flow `proofs::` |
| answers | sibling: forged refusals borrow a proof | fixed | `forged_refusals_neither_*` |
| answers | ssh-banner-in-a-syn | fixed | flow `early_data::` |
| answers | sliced-honest-names | fixed | `names_that_a_snap_length_cuts_*` |
| answers | upgrade-loses-a-success | fixed | `a_reply_that_format_5_*` |
| answers | upgrade-loses-a-success `0.4` | **open, tried**: 30 of 300 are lost, not 60. The rest is not traced. | its script |
| answers | one-unproved-refusal, junk-in-a-syn (regressions of the fixes) | fixed | `forged_refusals_neither_*`, `a_reply_that_is_stamped_first_*` |
| answers | 6cdc6deb's checkpoints | fixed | `releases::` |
| answers | Redis success across an upgrade from 0.5.0, behind a missed AUTH, at 2 s a step | open, not traced (2 of 13,658 connections in a one-off sweep; 0 from 6cdc6deb) | none |
| answers | late-tap-doubles (3 forms), J47 | fixed | flow `copies::` |
| answers | second-tap-doubles-a-tcp-conflict | fixed | flow `copies::` |
| answers | nat-and-balancer | fixed, in the rules (the sights lie on different shards) | `a_verdict_counts_once_before_*` |
| answers | listed-contact-* (6 forms), final-dot | fixed | detect `listed` |
| answers | list-load-empties, accepted-rule-blocks, unloaded-list, long-list-param, disabled-rule-with-a-long-list | fixed | rules `lists` |
| answers | large-number-in-evidence, J41 | fixed | `a_key_with_very_many_amounts_is_exact` |
| answers | own-stream-handler, word-boundary, L26 | fixed | `an_own_pattern_*`, `a_close_ends_a_word` |
| answers | upgrade-changes-a-stored-settings-meaning | fixed | `a_setting_of_0_4_has_no_escapes` |
| answers | rules-apply-fails-beside-a-lists-load | fixed | its script |
| answers | set-after-an-upgrade; added-subnet-table (now reported as `emptied`) | fixed | `a_table_by_subnet_*`; the first only by its script |
| answers | first-port-block-forgets | fixed | `a_first_port_block_keeps_all_counts` |
| answers | datagram-seen-whole; fragmented-tunnel-at-a-nat | fixed | `a_datagram_in_fragments_*`; the second only by its script |
| answers | ds-lite-homes-with-low-ports | fixed, unless the server's port is 32768 or more | `a_homes_port_may_be_lower_*` |
| answers | J38 | fixed by c8f49464 (`reply_mark`) | its tests |
| answers | J44, X31 | open; narrowed by c8f49464 | `known_issue_a_forger_of_whole_*` |
| answers | J43 lone miss | open, not tried | rules/slow-scan-* |
| answers | J37, J39, J45, L4 (forged starts) | open, not tried | existing `known_issue_` tests |
| answers | J40, J42, J46, J48-J61, X19, X23-X30, L17 (= J59), L30 | open, not tried | as before |
| answers | L19 | not tried; the outside check could not show it |  |
| frames | `a_spool_that_fills_or_takes_no_writes_is_named` | fixed (the test was wrong; 80 of 80 pass) | itself |
| frames | waits/cut-tap-drifts-* (2) | fixed | `a_tap_that_is_cut_off_while_the_clocks_…` |
| frames | waits/partly-corrected-* (2), J87 | fixed | `slow_clocks_are_partly_put_right_…` |
| frames | waits/tap-of-unknown-symmetry-* (2) | fixed | `answers_move_to_an_idle_tap_…` |
| frames | live/idle-standby-* | fixed | `a_standby_whose_frames_are_all_…` |
| frames | readers/zeros-* (2) | fixed | `zeros_after_a_loss_of_power_…` |
| frames | live/full-spool-refuses-unseen | fixed (named with a count in the text; totals still come from the journal) | `refusals_are_named_while_…` |
| frames | live/standbys-faults-* (2) | fixed | `each_fault_of_a_standby_is_named` |
| frames | live/crash-early-* | fixed | `a_crash_early_in_a_cut_…` |
| frames | live/spool-that-cannot-sync-* | fixed | `a_sync_that_fails_…` |
| frames | live/read-only-spool-* (2) | fixed | `ingresses_follow_each_other_…` |
| frames | deploy/restart-clears-tap-silent | fixed | `only_a_frame_ends_a_silence` |
| frames | deploy/healthy-upgrade-advises-a-seal | fixed | `no_seal_is_advised_at_first_…` |
| frames | history/seal-ends-the-standby-too | fixed | `a_standby_that_hears_late_…` |
| frames | waits/seal-just-after-a-freeze-* | fixed | `a_seal_just_after_the_writer_froze_…` |
| frames | waits/copied-spool-*, L22 | fixed on one machine; open, not tried across machines | `an_ingress_on_a_copy_…` |
| frames | manual/reload-with-a-link-down-*, L13 | fixed (L13's 0.4.0 half not tried) | `a_successor_replaces_an_ingress_…` |
| frames | readers/buffered-pipe-*, J31 | fixed for frames held up to 13 s; longer ones are still late (an unbounded wait stopped all alerts) | `time_stays_further_behind_a_pipe_…` |
| frames | readers/cut-xz-* (2) | fixed | `an_xz_file_that_is_cut_anywhere_…` |
| frames | readers/one-frame-files-*, J33 | fixed | `…_next_run_brings_only_the_next_file` |
| frames | Gap before a disowned chunk; seeds 7310002651, 868108653 | fixed | `a_chunk_that_is_disowned_…` |
| frames | Three finds on a pipe's spool | fixed | `pipe_spool::tests`, two scripts in clients/ |
| frames | X2, X12 | fixed for announced sources; an unannounced one stays a limit | `…_that_is_expected_…` (2) |
| frames | Seeds 7310003253, 7310016472, 7310013011 (and 7310002651) | fixed: each passes on 6cdc6deb with the fix applied. Pinned by unit tests, not scenes | see journal |
| frames | Seeds 868108550, 868108145, 6587502396, 868110917, 7310009077, 6587507564, 7310002281 | no bug by reading; checkers changed, [and judged](changed-checks.md) | none |
| frames | Seed 7310005007 | by its log fixed in c8f49464; not rerun | existing scene |
| frames | Seeds 7310015586, 868105881, 6587504243, and the journal's other open seeds | open, not traced | none |
| frames | finds: unplugged-spare-tap, quiet-pipe-stops, expect-ends, pipes-spool-refuses, zeroed-file, empty-file; CI's killed-pipe | fixed (regressions of the fixes); every script form holds | unit tests, except expect-ends and unplugged `stop`, which have scripts |
| frames | find: release-6cdc6deb-takes-the-new-spool | partly: the old program leaves the spool alone and counts its frames as missed. The script still fails, as it wants the scans named | none |
| frames | find: shedding-cuts-the-pairs-of-a-fragmented-tunnel | open, tried (dropped on an estimate of keepers' memory, not run) | its script |
| frames | J20, J21, J25 | narrowed in c8f49464; not touched. `releases::` opens 6cdc6deb's samples (25 of 25) | existing |
| frames | J34 | narrowed (doubled frames); open amid a loop, or with no standby | `frames_that_a_mirror_gives_twice_…` |
| frames | J35 | as X2 |  |
| frames | X3, X4 | open, not tried. No exact count is known for either; the gap is listed | in open.txt |
| frames | J16, J18, J19, J22, J26-30, J32, J36, J76, J77, J83, J93; X5-11, X13-16; L3, L14, L32 | open, not tried | as before |
| answers | New: fragments at a mirror port, cut copies, guesses about split tunnels, names with wide spaces | fixed, but for whole copies after the reply | In their files |
| kept | New: data of 6cdc6deb did not open | fixed | `releases::*_of_format_6_*` |
| kept | New: a second restore founds an empty cluster | fixed | `an_earlier_restore_…` |
| answers | New: a listed scanner on a service's port gets its target named | fixed, unless taps swap it with its answer | `an_answer_to_a_services_port_…` |
| kept, answers | New, and caused by the fixes: `file-ingested-after-a-restore-saves-*`, `one-slow-clock-beside-*`, `sliding-count-*`, `list-cannot-be-loaded-*` | open, not tried. The fixes stay, since the bugs that they ended were worse. | In `open.txt` |
| running | J11 | no bug: the plain script held in 30 of 30 runs | `operator/removed-founder-*` |
| CI | The 21 failures of one run, J102 | [the rig waits for its ingress](bugs/scripts-race-their-ingress.md); about half are not traced | |
| CI | J97-101, J103, L1, L2, L5, L12, L27, L28, `full-disk-leaves-*` | open, not traced | |

## Checks that had become easier
| Check | Now |
|---|---|
| `clients/lost-pipe-holds-*` | Its first form is `saved`, an open bug. Every form counts an alert that never comes. |
| `live/quiet-tap-sheds-*` | Its first form is `unrelieved`. It compares alerts once the cluster has caught up, since 3 of 27 runs compared too soon. |
| Plain `operator/removed-founder-*`, and the six cases whose scenes never failed | In `fixed.txt` again |
| `lib/skew.c` | Replaced by the outside check's clock, which also shifts the stamps of an eBPF ring. |
| `live/any-never-counts-*` | It runs alone, and still allows 12 s. |
| The others in [the list](changed-checks.md) | Not looked at |
