# What became of the known bugs of 6cdc6deb
Outside checks of 6cdc6deb left scripts, rows that this journal had recorded (J), limits (X) and leads (L). "New" marks what later checks found.
Each fix has its file in [bugs](bugs), named like its script. [Second readers](limits-read-again.md) have judged the arguments, and their verdicts outrank this table.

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
| kept | New: data of 6cdc6deb did not open | fixed | `releases::*_of_format_6_*` |
| kept | New: a second restore founds an empty cluster | fixed | `an_earlier_restore_…` |
| kept | Caused by earlier fixes: `file-ingested-after-a-restore-saves-*`, `one-slow-clock-beside-*`, `list-cannot-be-loaded-*`; L24 | fixed. Alerts that earlier formats dropped have no keys. | Their scripts |
| kept | `sliding-count-*` | fixed; open, tried, for a count in another tier than its alert | `known_issue_a_count_that_slides_` |
| kept | J1 | fixed at any age if the authority or a client that recalls speaks first; argued impossible otherwise. A permit that lapsed was built and undone. | `the_authority_recalls_`, `restores/second-cluster-*` |
| kept | X18, J17, readers/api-reader-without-a-mark-* | fixed for `seine restore`, marked copies and a running console; impossible for unmarked copies | `a_bare_offset_does_not_`, `known_issue_later_keepers_` |
| kept | J3, J4, J7, J13 | impossible, and read again. A short alert log is named. | `an_alert_log_that_comes_back_short_` |
| kept | J5, J6, L8; by reading J60, L34, L33's layout | no bug. L33's GRE keys are impossible. | `a_power_loss_while_groups_are_founded_` |
| kept | J14, L15; J15 for keepers; `removed-keeper-in-*` | fixed | `a_file_of_junk_is_read_`, `another_clusters_credential_`, the script |
| kept | J94 | open, not tried | `known_issue_totals_step_back_` |
| kept | J15 for other roles, L25. New: `reshape --config`, `--unset`, a new network's block list, `silence add`, a keeper that slept through a replacement. | fixed | In their files |
| kept | New: handled incidents and quiet times (2), forged and put-off first alerts, a second of drift, an unused spare, a stale mark, `renewal-by-*`, `restore-finished-*`, `status-denies-*` | fixed | In their files |
| kept | J2, L11 | fixed | `a_slow_disk_mends_any_tear_` |
| running | file-fills-the-keepers-disks-for-good (also `tiny`), L21 | fixed | `floods::so_does_one_that_would_fill_the_disks`, `disks_without_a_free_byte_…` |
| running | reshape-of-journals-fills-every-disk (also `auto`) | fixed | `journals_are_not_copied_to_disks_…` |
| running | briefly-full-disk-beside-a-dead-keeper-stops-all | fixed | `memos::a_majority_goes_on_once_…` |
| running | twice-restarted-keeper-refuses-a-majority (also `cut`) | fixed | `rejoin/model/lines.rs`, `memos::a_member_that_missed_…` |
| running | reshape-to-many-journals-stops-the-cluster | fixed | `more_journals_than_the_keepers_can_hold_…` |
| running | cut-between-two-keepers-holds-a-reshape | fixed | `cuts::a_reshape_does_without_a_link_…` |
| running | auto-reshapes-while-a-keeper-is-down | fixed | `tiers_do_not_follow_a_keeper_…` |
| running | two-restarts-at-once-hang, L9 | fixed | `nodes::restarts_at_once_all_end` |
| running | elections-keep-an-overload-from-being-refused, L20 | fixed | `shedding::elections_in_control_…` |
| running | lists-take-nodes-past-their-memory | fixed | `small_nodes_refuse_large_lists_…` |
| running | many-alerts-take-a-keeper-past-its-memory | fixed | `saved_alerts_are_not_held_…`, `a_leader_with_too_much_unsaved_output_…` |
| running | many-list-loads-spoil-a-receipt | fixed | `loads_share_the_rules_text_…` |
| running | new: failover-refuses-frames-for-memory-that-is-free | fixed | `neither_an_election_nor_one_failure_…` |
| running | new: reshape-to-fewer-partitions-refuses-all-frames | fixed | `fewer_partitions_must_leave_room_…` |
| running | new: reshape-builds-all-state-on-every-keeper | fixed (standbys of partitions over 384 MiB are not charged beforehand) | `only_its_leader_builds_a_new_partition` |
| running | new: leaderless-keeper-builds-every-partition | fixed | `a_follower_that_is_cut_off_builds_…` |
| running | new: first-worker-back-takes-every-shard | fixed for nodes up to 5 s apart | `nodes_that_return_one_by_one_…` |
| running | new: small-worker-that-joins-blinds-the-pool | fixed | `a_small_node_gets_no_more_state_…` |
| running | new: keepers-wait-passes-beside-a-full-disk | fixed | `a_keeper_with_a_full_disk_is_not_ready_…` |
| running | new: a stuttering worker makes scans a flood (may be J97) | fixed | `a_node_that_stutters_for_100_seconds_…` |
| running | new: one-tight-disk-holds-every-reshape (a regression of the fixes) | fixed | `a_reshape_does_without_a_keeper_whose_disk_is_tight` |
| running | J8 | no bug: there is no majority |  |
| running | J9, X1 | impossible, by the design review |  |
| running | J11 | no bug: the plain script held in 30 of 30 runs | `restores/removed-founder-*` |
| running | `upgrade-beside-*`, X17 | `seine upgrade` refuses. Across machines, and for a sudden reboot, impossible: a second reader failed to refute that. The script still fails. | `an_upgrade_stops_nothing_beside_` |
| running | `idle-taps-*`, J66 | fixed for 160 taps; 256 were not tried | `a_long_wait_has_fewer_probes_` |
| running | `many-alerts-* incidents`, J68 | the script holds; open, tried, for a million actors (265 of 256 MiB) | `the_most_incidents_fit_` |
| running | `half-empty-disks-*`, `hot-scanner-stalls-*`, `others-files-*`. New: a rebuild, a list or alerts fill the disks; three loads at once. | fixed | In their files |
| kept | Caused by L10's fix: an old disk could vote. New: keepers that moved and came back vouched for one. | [fixed](bugs/hearsay-lets-an-old-disk-vote.md); the second not where a disk was full | `hearsay_is_safe_only_if_`, `operator/keeper-that-moved-back-*` |
| kept | New: credentials after a restore (4), new alerts dropped after a restore of format 6, two restores, a config's `false`, a crowd's blanks | fixed | In their files |
| kept | New: attempts and `first_seen` of captures that are read again after a restore | fixed in part; the rest is open, not tried | `restores/restore-counts-reread-*`, `restores/restore-leaves-other-days-*` |
| running | L10, J12, J73, J86, J92, J95, J65's memory. New: a small keeper, a shrinking disk, a missing witness, probes with no leader. | fixed. J12 is impossible with one replica. | In their files |
| running | J62, J63, J79, J88 | fixed in c8f49464. One try did not show J63. | `overload/reshapes-pass-*` |
| running | One ledger of memory | in part: all limits come from one, with the measured size, but buffers reserve nothing | `memory_that_no_charge_explains_`, `overload/accepted-work-*` |
| running | J10 | argued impossible | `a_shard_that_spins_anywhere_` |
| running | J74, J23; J24 where a flood is the load | fixed on busy workers. Open, tried: slow keepers, a missing tap, a worker that runs in fits. Not tried: unpaced pipes, and refusing the rest of encrypted flows first. | `alerts_are_on_time_at_the_onset_`, `known_issue_a_pipes_alerts_` |
| running | J75, J78, J80-82, L6 | need faster code | For J75, J78 and J81 |
| running | J85, J65's delay, J70's stall | fixed, the first two only with spare CPU | `delay/building-rules-*`, `an_instant_of_very_many_updates_` |
| running | L7, L23, L29, L31's moved keeper | no bug: real attempts did not show them. L23 showed only when a harness's shell ended amid a pause. | `delay/building-rules-* lists` for L7 |
| running | J70's memory | fixed for files and pipes | `overload/accepted-work-* instant` |
| running | New: a node that is left with most shards, one that runs in fits, a busy flow taken for a flood, placement by name, starved leaders, a burst that spins. | fixed | In their files |
| running | J64, J69. New: a small disk that fills with journal. | open, not tried | For J64, and `overload/keeper-never-frees-*` |
| running | The rest of L31 | no bug, by one run and by reading | |
| delivery | deploy/retention-hides-another-clusters-log (plain, api, http) | fixed | `places::retention_hides_*` |
| delivery | readers/from-past-the-end-*, L16 | fixed | `places::an_offset_past_the_end_*` |
| delivery | readers/relay-that-sent-nothing-*, readers/api-refuses-a-reader-* | fixed | `places::a_restore_stops_exactly_*` |
| delivery | readers/syslog-that-hangs-up-early-* | fixed | `syslog::tests`, `receivers::a_proxy_confirms_*` (needs HAProxy) |
| delivery | delivery/slow-syslog-* | fixed | `syslog::tests::one_that_reads_for_longer_*` |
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
| delivery | deploy/bad-renewal-* | fixed | `http::a_bad_renewal_*`, `restores/late-first-start-*` |
| delivery | Leads: 16 long polls, `wait=61`, second `since` | fixed | `http::waiting_readers_*` |
| delivery | Lead: 2xx whose body reports errors | fixed | `http::an_answer_confirms_*` |
| delivery | Lead: syslog peer that reads all and resets | fixed | `syslog::tests::one_that_answers_each_end_*` |
| delivery | Lead: provisional cursor misses a restore | fixed | `places::a_restore_stops_*` |
| delivery | Console: frozen list, double click | fixed | `web/test/{live,incidents}.test.mjs` |
| delivery | New finds: frozen-server-*, rate-limited-*, piped-tokens-*, feed-types-*, receiver-that-rejects-*, incident-forwarder-* | fixed | named in their journal files |
| delivery | New find: hung-request-* | narrowed: 15 s, growing to 120 s for a single alert | only its script |
| delivery | Lead: an emptied tokens file refuses everybody | no bug: that is how the last token is revoked |  |
| delivery | A proxy's short timer | fixed down to 250 ms, below which it passes for an answer | `nor_does_a_proxy_that_gives_up_` |
| delivery | A syslog peer that never closes, closes late or always hangs up first | the stall is fixed up to 64 MiB of repeats. Going further would break the log's order. | `known_issue_a_receiver_that_` |
| delivery | New: unread bodies, a restarted syslog server, a torn line, an incident's dialog in an outage | fixed | In their files |
| delivery | Console: the three on provisional alerts, and a crowd's silence | fixed | `web/test/{provisional,incidents}.test.mjs` |
| delivery | X20, X21, X22 | no bug, and read again | existing |
| delivery | Leads: `SeineKeeperDown`, `events_withheld`. New: hosts files, a column's number, a feed's exceptions, a posted body, a restarted forwarder of incidents, an open incident. | fixed | In their files |
| delivery | Leads: `--ca` with a CA:TRUE certificate; `grant --out` on a doubled keeper | the message and the runbook now say what to do | `a_certificate_with_openssls_` |
| delivery | Lead: no expiry metric for an ingress or forwarder | open, not tried |  |
| delivery | New: failures in other JSON, a syslog machine that is off, dropped withdrawals | fixed; the second not for a forwarder that starts in the outage | In their files |
| delivery | New: provisional alerts stay open after a restore | open, not tried | `restores/restore-leaves-provisional-*` |
| answers | handshake-inside-a-strangers-tunnel | fixed | flow `proofs::` |
| answers | sibling: forged refusals borrow a proof | fixed | `forged_refusals_neither_*` |
| answers | ssh-banner-in-a-syn | fixed | flow `early_data::` |
| answers | sliced-honest-names | fixed | `names_that_a_snap_length_cuts_*` |
| answers | upgrade-loses-a-success | fixed | `a_reply_that_format_5_*` |
| answers | one-unproved-refusal, junk-in-a-syn (regressions of the fixes) | fixed | `forged_refusals_neither_*`, `a_reply_that_is_stamped_first_*` |
| answers | 6cdc6deb's checkpoints | fixed | `releases::` |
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
| answers | New: fragments at a mirror port, cut copies, guesses about split tunnels, names with wide spaces | fixed | In their files |
| answers | New: a listed scanner on a service's port gets its target named | fixed, unless taps swap it with its answer | `an_answer_to_a_services_port_…` |
| answers | J37, J43, J51, J56, X24 for FTP and SMTP, `upgrade-loses-* 0.4`; by reading, its Redis case | fixed, but for their twins | In their files |
| answers | J39, J45, L4 | fixed for short decoys; open, tried, for those over 4 KiB and for a padded login of a client that passes for a server. The whole cure let one upload fill a spool. | `nor_does_a_long_decoy_`, `known_issue_a_long_decoy_`, `known_issue_a_client_that_shows_` |
| answers | `one-clear-transfer-*`, a lost start, a tap of headers, a slow SMTP server, J52's missed USER, J61. New: a repeated handshake, a dead link beside `listed_contact`. | fixed. J61's own script was not run again. | In their files |
| answers | New: answers from new ports in `listed_contact`, a probe that excuses later tries, a port block, a feed's bad first line | fixed | In their files |
| answers | New, with two taps: a close, a missed SYN, a copied SYN, a mirror's copy, a skewed conflict, a missed start, a route that moves, offloaded checksums, cut frames, stray probes | fixed; open, tried, for the cases that the README lists | `either_tap_may_miss_any_frame`, `starts::`, `known_issue_a_tap_that_misses_` |
| answers | New: two ways to forge a proof in a tunnel. A FIN that passed for a copy. | fixed | In their files |
| answers | New: verdicts that an upgrade loses, and L30's SSH login. A pattern that is added while a reply is held. A firewall's copy. Lone answers in `listed_contact`. | open, not tried. The wait for a late handshake has widened the first two. | In the README |
| answers | J50; swapped UDP in `listed_contact` | J50's fix named an honest client, and is undone. The second is fixed for DNS and SNMP. | `known_issue_tries_under_tls_`, `known_issue_an_unread_datagram_` |
| answers | J46, J49, J57, L19; by reading J53, J55, J58, J59, L17, J71, J72 | [no bug](bugs/hosts-that-look-alike.md) | Named there |
| answers | J44, J48, J52, J54, J84, X23, X25, X27-31 | argued impossible. J84 breaks the delay. | existing, and `known_issue_a_success_behind_` |
| answers | Nested mirrors, an ACK of 0 | fixed, but for a first acknowledgement of 0 | `a_mirror_inside_another_`, `any_later_segment_may_acknowledge_0` |
| answers | J67 | mended by c8f49464. [Another seed](fuzzing.md) passes the limit on memory, 35.1 to 32, which is open. | None for that seed |
| answers | J40, J42, X19's double count, X26 | open, not tried | existing |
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
| frames | waits/copied-spool-*, L22 | fixed, unless the cluster does not hear the original on another machine | `an_ingress_on_a_copy_…` |
| frames | manual/reload-with-a-link-down-*, L13 | fixed (L13's 0.4.0 half not tried) | `a_successor_replaces_an_ingress_…` |
| frames | readers/buffered-pipe-*, J31 | fixed for frames held up to 13 s; longer ones are still late (an unbounded wait stopped all alerts) | `time_stays_further_behind_a_pipe_…` |
| frames | readers/cut-xz-* (2) | fixed | `an_xz_file_that_is_cut_anywhere_…` |
| frames | readers/one-frame-files-*, J33 | fixed | `…_next_run_brings_only_the_next_file` |
| frames | Gap before a disowned chunk; seeds 7310002651, 868108653 | fixed | `a_chunk_that_is_disowned_…` |
| frames | Three finds on a pipe's spool | fixed | `pipe_spool::tests`, two scripts in clients/ |
| frames | Seeds 7310003253, 7310016472, 7310013011 (and 7310002651) | fixed: each passes on 6cdc6deb with the fix applied. Pinned by unit tests, not scenes | see journal |
| frames | Seeds 868108550, 868108145, 6587502396, 868110917, 7310009077, 6587507564, 7310002281 | no bug by reading; checkers changed, [and judged](changed-checks.md) | none |
| frames | Seed 7310005007 | by its log fixed in c8f49464; not rerun | existing scene |
| frames | Seeds 7310015586, 868105881, 6587504243, and the journal's other open seeds | open, not traced | none |
| frames | finds: unplugged-spare-tap, quiet-pipe-stops, expect-ends, pipes-spool-refuses, zeroed-file, empty-file; CI's killed-pipe | fixed (regressions of the fixes); every script form holds | unit tests, except expect-ends and unplugged `stop`, which have scripts |
| frames | find: shedding-cuts-the-pairs-of-a-fragmented-tunnel | fixed for fragments in order | `an_overload_sheds_whole_pairs_` |
| frames | J20, J21, J25 | narrowed in c8f49464; not touched. `releases::` opens 6cdc6deb's samples (25 of 25) | existing |
| frames | X2, X12 | fixed for announced sources, and for a tap that was lately stopped; impossible for others. Both scripts still fail. | `a_stopped_tap_that_starts_again_` |
| frames | X3 | the loss has an upper bound. Counting from a silence was built and undone. The script still fails. | `the_frames_that_a_takeover_` |
| frames | X7 | fixed, but for a tap that is only silent | `verdicts/lost-answers-*`, `nor_does_one_that_drops_` |
| frames | J18, J22, J29, J32, J36, J93, J100, the lapse of `frames_missed`. New: four on `expect`, five on spools, a handover at a leap. By reading, L14. | fixed. J29 is impossible in the tunnel's own name. | In their files |
| frames | `first-start-in-*`; J19 on light taps. New: zeros in packed files, a quiet lz4 pipe, a buffer that ends between frames. | fixed | In their files |
| frames | X4-6, X9, X11, X13, X14, X16, J30, a pipe that is held or lost | [argued impossible](bugs/rows-on-frames-that-need-no-change.md) | existing |
| frames | J28, J35, J83, `release-6cdc6deb-*` | no bug, by reading | existing |
| frames | J26, J34, J77 | open, tried. J26 is narrowed, and J77 did not show. | For J26 and J34 |
| frames | New: a reboot under slow clocks, taps that drift in a slew or leap at an election | fixed | `a_reboot_under_slow_clocks_`, `taps_begin_a_slew_together_` |
| frames | J16. New: frames torn by zeros, an lz4 block that ends in one, a pipe's lone frame, a standby of a new tap, a writer that is soon back in an upgrade. | fixed, but the last is only narrowed | In their files |
| frames | New: a mirror that stops beside a standby, and a second link under one name | open. A fix lost frames on sound taps, and is undone. | In the README |
| frames | New: a writer's full ring beside a standby, a very quick reboot | open, not tried | In the README |
| frames | J27, J76, X8, X10, X15, L3, L32 | open, not tried | Not for L3 and L32 |
| CI | The 21 failures of one run, J102 | [the rig waits for its ingress](bugs/scripts-race-their-ingress.md); about half are not traced | |
| CI | J97 | shown in 2 of 30 runs, and fixed | `one_that_is_dropped_for_a_longer_pause_` |
| CI | J98, J99, J101, `full-disk-leaves-*` | not shown beside builds, in 30 runs each of the first two and 2 to 8 of the others | |
| CI | J103, L1, L2, L5, L12, L27, L28 | open, not traced. None of the 6,000 seeds from 9140000000 fails on ad885300. | |
| CI | Seeds 9130001252 (`Bounded`) and 9130000954 (`Vigilant`) on 0980686a | [traced](bugs/failing-seeds-of-0.6.0.md). The first's cause is fixed, and the second is open. | `so_does_one_whose_lead_`, `known_issue_a_takeover_after_repeated_` |
| CI | Seeds 9120000000 to 9120009999 on 5b6dfd8e | two failed, and both are fixed | `keepers_that_guess_at_`, `an_earlier_mirror_catches_up_` |

## Checks that had become easier
| Check | Now |
|---|---|
| `delay/lost-pipe-holds-*` | Its first form is `saved`, an open bug. Every form counts an alert that never comes. |
| `overload/quiet-tap-sheds-*` | Its first form is `unrelieved`. It compares alerts once the cluster has caught up, since 3 of 27 runs compared too soon. |
| Plain `restores/removed-founder-*`, and the six cases whose scenes never failed | In `fixed.txt` again |
| `lib/skew.c` | Replaced by the outside check's clock, which also shifts the stamps of an eBPF ring. |
| `taps/any-never-counts-*` | It runs alone, and still allows 12 s. |
| The others in [the list](changed-checks.md) | Not looked at |
