# Checks that fixes have changed
A check that is changed must stay as strict, as judged by someone who did not write the change. Where the product changed on purpose, so that the old
assertion is false, the check holds the new behaviour from both sides. The bugs' own files cover shedding, holes in HTTP and POP3, and the model of files.

## Found laxer, and tightened
None of them showed a bug once it was tightened.

| Check | What changed | Why | Verdict |
|---|---|---|---|
| `checkpoints_are_taken_…` in the simulator | A replay of under 10 s became 12 s, for a period in bytes. | That period is thrice the checkpoints' size, and here they nearly match the journal. The replay is 10.6 s. | Pinned. The trim must lie within 1 s of where those sizes put it, and the replay be under 11 s, which is still laxer. A period in time keeps its 10 s. |
| `a_pipe_that_is_quiet_at_first_…` | Alerts could be 2 s behind, not 1 s. | Time waits 1.25 s for what tcpdump holds back. | Pinned at 1.25 s to 2 s, which leaves the rest 0.75 s. |
| `checkpoints_of_many_pieces_…` | The trim got one more period after the run had converged. | A storm can leave no quorum until it ends. | The period now counts from the storm's end. Where converging takes longer, this is the old check. |
| `a_slow_shard_is_named_…` | A turn of 60 s became 7 s. | From 8 s on, the shard moves once. | Pinned. It stays at 7.9 s, and `a_shard_that_spins_anywhere_…` has the long turn. |
| `a_file_that_is_ahead_lets_…` | Two readings of the journal became two peaks. | It is trimmed in steps, so single readings differ twofold with no growth. | The means of six readings must also be within a third. The first version allowed a half. |
| `drain` in the tests of capture | Any earlier `next_time` passed if a later frame had it, and a last frame could have either of two. | A reader now announces that the input comes back from wild stamps. | Each frame has one right value. A return needs a jump and half of the fresh frames, and must name the first. |
| The price of `flow_guessing` | Guesses on many accounts lost their own line. | Logins on a shared connection now excuse some. | The old line is back, beside the new ones. |
| The price of `snmp_guessing` | Polls followed the burst. | A community has a second to be answered. | Pinned. A bare burst of 20 to 200,000 is named at that second and not 1 ns sooner, and 19 never. |
| `a_client_that_is_put_off_…` | The burst was spread over 30 s. | A user has 2 s to meet a challenge. | The burst is back beside it, and is named at 2 s and not 1 ns sooner. |
| `counts_outlive_a_change_…` | No case expected `emptied`. | A new window keeps the counts. | A renamed table must print it, and lose its counts. |
| The memory of a busy key | 8,192 and 12,000 bytes became 36,000. | A window has 900 ticks, not 128. | Pinned at 1,800 to 2,048 amounts of 16 bytes, and under 2 KB besides. |
| `streams_with_no_start_in_view_…` (edb16823) | A first ingress no longer had to thin them. | Any ingress can miss a start, so only ciphertext is left out. | Pinned. Each frame costs under 100 bytes besides what it ships, before and after a restart. |
| `a_pasted_address_is_found_…` | It compared only the addresses. | The word may be a name too. | It may find no name but itself. |
| `bench live` and its test | It waited for frames that were not applied after 2 s. | They were called lost. | They are counted as late, and fail the round and the test again. |
| `overload/quiet-tap-sheds-*` (b58eb849) | Its worker was relieved at a lag of 4 s. | A slow machine missed its set-up. | The old workload is back, and `relieved` runs beside it. |
| The drill's `tap-silent` | No case expected `events_withheld`. | Silence is no loss. | `interface-down` expects it, and `tap-silent` that nothing is withheld. |
| The outside check's `silent_tap` (64013778) | An honest host could be named at any time, if the reference named it. | The same. | Only during the silence and for 1 s after it. All alerts must equal the reference's, which is new. |

## Still laxer
| Check | What changed | Why |
|---|---|---|
| The simulator's dead machine, and `restart_tap` (2c912d05) | 70 s for 30 s, and a second machine returns after a storm. | [The roster](bugs/stopped-standby-ends-the-source.md) waits for a minute. |
| `a_wrong_guess_loses_no_frame_…` | Its spools are four and two times as large. | Whole frames take a quarter at most. The old case is a known issue. |
| The simulator's slow shard (db7a0b3c) | A turn is billed to its busiest shard, not its last. Three runs of 20 then keep their cap. | It is nearer the truth, but a light shard that passes for slow has no test now. |

## Found as strict
| Check | What changed | Why | Verdict |
|---|---|---|---|
| Tests of leaving a tap, in the simulator, the drill and `live.rs` (82da39ac) | They set `leave_source_after_ms=13000`. | The default is to wait. | The same limits. The excuse for late frames shrank. |
| The seeds (82da39ac) | A third of the storms wait for a tap, where they left it after 13 s. A machine is started again if the status says that all wait for it. | The same. | As strict for the new default. The other storms still leave a tap after 1 s or 3 s. |
| The outside check's `crash_alone` and `long_absence` (64013778) | An absence counts as an outage. | The same. | The variant `leaving` has the old limits. |
| The seeds (fce584ef) | Growing seeds follow the first 500. | They had replaced 20 of those. | The first 500 are as they were. |
| `a_missing_segment_costs_no_other_login` (edb16823) | It compares the whole list. | A PASS no longer goes under the name before a gap. | Stricter. |
| `padding_gives_a_stream_…` (de9ad4f8) | `<=` became `<`. | Padding wakes no reader. | Stricter. |
| `a_reader_that_rules_drop_…` (b247f77b) | Its body became a function. | A known issue shares it. | The same seeds and assertion. |
| `quoted_bracketed_and_defanged_…` (b64f60bc) | A dressed address may find itself as a name. | A name can look like one. | Pinned to that one name. |
| `seine check` (b64f60bc) | It prints its report before it fails for a reference that did. | The report says what does not fit. | The same exit codes pass as in 0.4.0. |
| Scripts (11944448, 4d6e0afb, f4da6a28) | A bound variable, an import, and docstrings. | Lints and wording. | The same checks. |
| The lists of cases (48c29331, d41e470c, 4d6e0afb, 7282b01b, c7711f8b) | Cases were added, sorted, or moved to `fixed.txt`. | They hold. | None left `fixed.txt`, and none was dropped. |

7fbd59f8, 448d594f and 0d2ea154 changed no check that existed.

## Changed for the release
| Check | What changed | Why | Verdict |
|---|---|---|---|
| `Whole` in the simulator (3027ebd1) | It excuses late refusals up to the frames that were due in a gap which nobody can prove. | [Those were already excused as lost](bugs/late-frames-of-an-unprovable-gap.md). | Slightly laxer. It compares counts, and not where the refusals lie. |
| `Innocent` (c3d72caa) | Where frames were shed, a try may also fail with every frame at its true time. | [The old truth refused a frame that the cluster rightly took](bugs/try-that-a-refusal-lets-in.md). | Wider, but no answered try was found that it excuses. |
| `known_issue_a_few_fresh_seeds_fail` (cec3f394) | It pins other seeds. | Each of its first six has a test made by hand. | As strict. It passes while any one fails. |
| `every_promise_is_kept_through_every_fault_and_…` | No more of its six drills run at once than there are cores. | On two cores the load ended before the last fault. | As strict: the same faults, seeds and assertions. |
| `second-keeper-of-one-name-*`, `any-with-containers-*` | Each waits until its tap or its container's link is there. | On a busy machine each once began before that. | As strict: only the set-up changed. |
| `.ci/run` | 16 fixed cases run at once on 32 cores, not 20. | Those that judge delays need spare cores. | As strict: the cases are the same. |

## Changed so that CI does not fail by chance
A check that wrote none of them judged each, the Rust tests by reading.

| Check | What changed | Why | Verdict |
|---|---|---|---|
| The cases after `# Alone` in `fixed.txt` | They run one at a time, after the others. | [Other cases delayed them](bugs/cases-that-delay-each-other.md). | As strict. |
| `leaving-standby-ousts-*` | The cut waits until a frame that both ingresses saw is accepted. | [Without one the product loses frames](bugs/stopped-standby-ends-the-source.md), and chance decided. | **Narrower.** That state is now the open case `untied`. |
| Every test that starts with `Lab::up` | It begins once the preferred keepers lead, or after 5 s. | [A handover came amid a few runs](bugs/election-ends-the-warnings-of-a-file.md). | **Slightly narrower.** What that handover showed is a known issue with a test. |
| `whatever_befalls_its_files_…` | If a killed run's session opens after the seal has looked, one more seal must end it. | [A seal ends only the session that it saw](bugs/seal-overtook-a-killed-run.md). | **Slightly laxer.** What it now passes over is a known issue. |
| `a_tap_that_is_displaced_comes_back_…` | It seals once the returned ingress sends its own frames. | [Before that a seal may not end it](bugs/seal-overtook-a-killed-run.md#a-seal-just-after-a-takeover). | **Slightly narrower.** What it now passes over is a known issue. |
| `any-with-containers-*`, `ring-change-*` | Each waits until its container has a network of its own. | The first hung once without it. | As strict. |
| Every test with a `Lab`, and the drills of `every_promise_…` | With root, each has a loopback of its own. | [They could take each other's ports](bugs/tests-took-each-others-ports.md). | As strict. |
| `known_issue_a_few_fresh_seeds_fail` | It gained two seeds, and lost one whose bug is fixed. | [The seeds](bugs/failing-seeds-of-0.5.0.md) | As strict. It still needs only one to fail. |
| `doubt-leaves-*`, `rack-outage-*`, and eight scripts with taps | Each waits until its keeper is shown as down, its groups have moved, or its tap is listed. | [They raced with their set-up](bugs/scripts-raced-with-their-set-up.md). | As strict. Those that failed on 0.4.0 still do. |
| `slow-syncs-make-alerts-late` | A sync takes 82 ms on a tmpfs, not 80 ms and a real one. | Other writes added to the delay that it judges. | As strict, since a real sync took 0.5 ms. |
| `keepers-clocks-*` | Delays count from the traffic's start. | They included a run of the compiler. | As strict. |
| `forwarded()`, two `follow-*` scripts and `pipe-whose-clock-steps-back-*` | A file is read again for up to 5 s while its last line is half written. A closed pipe counts as the ingest's exit. | Both were tracebacks. | As strict. |
| `every_promise_is_kept_through_every_fault_and_…`, `the_live_benchmark_…` | They moved to `tests/timed`, and run one at a time. | On a busy machine the load ended before the last fault, and the benchmark's frames were late. | As strict. |
| The tap drill's `vigilant` | A refusal's first and last frame have tcpdump's times, not times reckoned from the mean rate. | [Those were up to 0.5 s off, either way](tap-drill.md#where-the-drill-itself-was-wrong). | As strict. |
| `a_tunnel_that_is_not_opened_is_named` | Its body became a function. | A known issue shares it. | As strict. |
| `a_keeper_without_its_key_…`, `conflicts`, `a_standby_that_returns_only_…` | Each asserts more. | Their bugs are fixed. | Stricter. |
| The sample `v5/spooled.tar.zst` | It was made again, in the same way. | The spool's note gained a field before the release. | Not judged. It has the same frames and test. |

## Changed after 0.5.0
Somebody who wrote none of these changes judged each by its diff, and ran only the three tests that c8cda7e0 tightened. Where saved alerts now wait for frames
that used to be given up, the old limit on delay must apply to the provisional ones.

### Laxer or narrower
| Check | What changed | Verdict |
|---|---|---|
| `the_last_ingress_ends_the_source_…` (8c31ae93) | On two machines it judges provisional alerts, and did so 1 to 6 s later than before. | **Laxer, and tightened.** It allows the old 13 s again, but counts them from the stop, where the wait begins. In three of five cases that is 1 or 5 s after the crash. |
| `a_restart_waits_for_a_standby_that_was_killed_elsewhere_…` (8c31ae93) | Only the case on one machine kept the old limit. | **Laxer, and tightened.** That limit now holds for provisional alerts. |
| `a_login_to_redis_takes_no_other_reply_…` (51d846f8) | It passed over any number of one user's successes. | **Laxer, and tightened** to their exact number. |
| `what_a_standby_dropped_…` (8c31ae93), and `standby_drops` and `spool_and_standby` in the outside check (6e1c5b74) | An operator runs `seal --silent` 2 to 8 s after the fault. | **Laxer.** Their limits hold only with that help, and none times provisional alerts. `taps::scouts` does for another gap. |
| `a_writer_that_outlasts_its_standby_…` (8c31ae93) | Its successor allows no refusal. | Stricter on the product. **But** the checker still excuses late refusals in a gap, and nothing tests that excuse now. |
| `a_standby_that_is_cut_off_for_over_a_minute_…` (8c31ae93) | Gaps after the wire's last frame are ignored. | **Slightly laxer** on needless gaps. Every frame must be accepted. |
| `a_tap_is_left_behind_before_…` (2c8d65d4) | The keepers' disks turn tight at 12 s. | **Another workload**, since the old one no longer fills a spool. The same assertions. |
| `known_issue_a_few_fresh_seeds_fail` (2246022b) | Deleted. Five of its six seeds were redrawn. | **Laxer.** Fresh seeds still fail, and no test pins one. 861a7deb lists them in the README. |
| `slow_clocks_after_an_outage_of_over_ten_minutes_…` (2246022b) | It was expected to fail. It now judges 48 s after the outage, not 18 s. | **Laxer.** It shows that alerts do not stay late, but not that they are on time while the spools drain. |
| `a_truncation_with_no_copy_in_sight_…`, `a_rotated_file_may_keep_its_extension_…` (89dce315) | Their files get an access time, and the forwarder's mode. | **Narrower.** The old inputs now repeat alerts, which is a known issue. |
| `removed-founder-*`, `second-cluster-*` (89dce315) | Each has a harder fault, so that it still fails. | As strict for `second-cluster-*`, whose old fault is `empty-founders-* regranted`. **The plain `removed-founder-*` is in neither list.** |
| `a_lone_segment_is_a_stray_miss_…`, `a_service_is_remembered_…` (fae21428) | Their four ACKs are 5 ms apart, not in one instant. | **Narrower.** The old input is now a miss, which a new assertion pins. It is a known issue. |
| `a_flood_of_tries_is_bounded`, `…_an_idle_flow_is_small` (51d846f8) | Redis may remember 4,096 logins, not 1,024, and SMB 2,048, not 64. An idle reader may take 232 bytes, not 200. | **Laxer**, as the price of logins behind many others. |
| `a_gap_drops_commands_…`, `any_other_gap_drops_requests_…` (51d846f8) | Each ends with a close, and expects `login_unpaired`. | **Laxer** on when a success comes, by design. The lists are exact. |
| `known_issue_a_client_whose_first_overlap_…` (51d846f8) | Its successor forbids a false login in four protocols, and no longer asks for the true one. | **Laxer** than the old aim: no login at all passes. |
| `a_doubt_ends_only_for_a_client_that_takes_turns` (51d846f8) | Deleted with its mechanism. | **No successor has its eight cases.** `pairing::*` and the unchanged `missing_segments_let_in_nobody_…` check the outcome. |
| `flows_agree_with_the_model_…` (c0c56070) | Its SYNs, FINs and RSTs lost their acknowledgements. | It checks all that it did, but **not what the new engine decides by numbers**. `numbers::*` and `linux::*` do. |
| The simulator's accounts of refusals (c7ad56c9) | They call the product's `RefusedRange::has`. | **Less independent.** Counts and checksums still test it. The new excuses apply only to the new floods. |
| `status_says_that_memory_is_full_…` (c7ad56c9) | A rule fills the memory, not a flood. | **Another workload**, since a flood is now refused first. The same assertions, and an exit code. |
| `floods::a_flood_of_any_kind_…` (3bed16bb) | Its memory is 32 MiB, not 24. | **An easier workload**, in a test that is new. |
| `quiet-tap-sheds-on-time.py` (76112ecf) | The worker is relieved at a lag of 8 s, and no run is void. | Stricter on missing alerts. **Narrower** too: it used to catch a quiet tap that sheds at any lag. |
| `nor_does_a_tap_that_meets_such_a_client_…` (a483b6a5, da8f469e) | It came with a fix, and went when that was undone. | As strict as 0.5.0, but **its bug is open with no test**. |
| The simulator's check of totals that step back (b50a0f30) | Its excuse looked for words that the status did not have. | **Laxer**, since the excuse now applies, but as the check was meant. |
| The scheduler's RAM disks (76112ecf) | Most tests on real processes write to a tmpfs. | **Laxer.** Their delays no longer include real syncs. Those of files, replicas, the forwarder, `restore::` and `exact::` keep the disk. |

### As strict, or stricter
| Check | What changed | Verdict |
|---|---|---|
| The scheduler (76112ecf, 69937982, 6c280efc, 05da580d, 5e7b8821, f52e2cf5) | One program runs every kind of test. | Nothing that CI ran is left out, and nothing is run again. Stricter: exit 77 fails, cases that ran alone have company, and three outside cases run. A failed drill no longer keeps its record. |
| Seeds of the drill and property tests (76112ecf) | They are drawn from the Rust sources. | As strict for one run. More runs of one version try no more cases. |
| The scripts' library (767c37e8) | One `up`, `scan` and comparison. | The same defaults, frames and assertions. |
| `fixed.txt`, `open.txt` | Cases were added, or moved to `fixed.txt`. | None left `fixed.txt`. |
| `known_issue_a_dead_tap_…` (2c8d65d4) | Replaced in `taps::scouts`, with three taps and a rule that always alerts. | The same fault and times. The limit applies to provisional alerts. |
| `a_writer_whose_link_goes_down_…`, `lost-pipe-*`, `standby-never-takes-over-*` (8c31ae93), `standby-restarted-in-*` (8c31ae93, 35b3a959) | They judge provisional alerts. | The same faults and limits. `tuned`, `sealed` and `control` still judge saved ones. |
| `a_late_mirror_…`, `what_a_writer_has_counted_…`, `a_crashed_ingress_…` (8c31ae93) | The dead machine is given up when the traffic ends. | As strict for every alert before that. |
| `takeovers_are_whole_…`, `a_loss_beside_a_listed_gap_…`, `no_stop_costs_…`, `a_standby_takes_over_a_tap_…`, the simulator's taps (8c31ae93) | One gap, not two. A displaced writer is no excuse. | Stricter. The simulator restarts a machine whenever its stream is silent. |
| The tests of `reach.rs` and `relief.rs` (8c31ae93) | Deleted with their mechanisms. | As strict: `writer-cut-from-its-journal-*` and `reload::*` are unchanged. |
| Tests of a keeper's wait, in `scenarios`, `quorum`, `nodes`, `growth` and the drill (89dce315) | The keeper loses power, since a kill no longer makes it wait. | The same assertions. `memos::*` and `restart-beside-*` have the kill. |
| The simulator's seeds and checkers (8d5dc2df, 2c8d65d4, 8c31ae93, af9d4676, 7feee143, a35b15f7) | New faults, port blocks, incidents and `Settled`. The reference is told where files ended. | Stricter. Seeds below 500 keep their kinds, but every change to the cluster redraws their runs. |
| `round_trip`, the flows' harness, cost and fuzz traffic (a209e5eb, c0c56070, 161beb63, 9812569e) | New fields, real sums and more payloads. | Stricter. |
| `a_forged_reset_and_syn_…` (c0c56070), `waiting_bytes_are_read_only_if_…` (66758bda) | A login comes at once. Both ends reset. | Stricter, and as strict: one end's RST no longer ends that flow. |
| Bytes shipped of ciphertext (161beb63) | Under 25,000, not 16,000 to 50,000, and no segment is skipped. | Stricter. The lower bound pinned a deleted mechanism. |
| `verdicts::*` (fae21428, 5cbb20bb, 7feee143), `cutting_leaves_lengths_…` (fae21428) | More tables. A new field is ignored where the payload was cut. | As strict. One scene was excused from 5cbb20bb until 7feee143. |
| `a_scanner_costs_one_small_update_…`, `a_batch_gives_what_…` (a35b15f7) | They leave out the new reports of attempts. | As strict for the old updates. A new test bounds the reports. |
| `a_saved_sample_still_opens`, `stored_rules_keep_…`, `a_site_pays_2_answers_…`, `known_issue_a_flood_…` (9e890cfb) | Rules are compiled as they were stored. Time moves when ports wrap. | The same samples, prices and flood. |
| Stored formats (fd7f6f9f, 89dce315, 2246022b) | The later format is 7, and format 5 converts too. | Stricter. |
| `quoted_bracketed_and_defanged_…` (8d5dc2df) | An address with a port stands for both. | The new meaning is pinned. |
| Known issues that were turned round (51d846f8, 5e4c8181, 54aad16b, c0c56070, 161beb63, 8c31ae93, 89dce315, 2246022b) | They must pass. | The same scenes, but for those named above. |
| `streams_with_no_start_in_view_ship_whole_…` (21933a54) | It sends text, since a fill is now packed. | The same limits. `batch/floods` has the fills. |
| `load.py`, `load-files.py`, and two outside upgrades (5cbd8f84) | The reader sends its mark and notes a 409. The receipt is valid. They also start from 0.5.0. | Stricter. |
| `known_issue_junk_with_the_real_sum_…` (7cbcb509, 1ce3a4ba) | Its segments have 2 bytes, not 16. | It is new, and still expected to fail. |
| `the_frames_beyond_a_gap_…` (9876aad9) | Its comparison became a function. | The same spans and assertion. |
| New tests that were mended (4dbcfc14, db6d2dc5, 20555fe7), and new variants of scripts (191124d9, 6e1c5b74) | Less memory, a wider list, a renamed field. | As strict. |

4b23aeb6 only added a test.

### The guarantees
| Commit | Change to `docs/guarantees.md` | Verdict |
|---|---|---|
| 8c31ae93 | A file whose ingress has died no longer stops holding taps after 13 s. | **Weaker on the delay of saved alerts**, and stronger on frames. Provisional alerts keep the old limit. Saved ones now also wait at a gap for a dead standby or writer, which the page did not say. It does now. |
| 89dce315, 191124d9 | Three exceptions became narrower. | Stronger. But within an old exception, damage to most disks' last append now loses it, where the group used to stop. |
| c7ad56c9, 5ca78687 | Receipts list floods, and the ends of files. | No promise changed. |

## Changed after bdffd18a
Somebody who wrote none of these changes judged each by its diff, and ran only the scenes. That judge wrote d5310484, which only adds to them.

### Laxer or narrower
| Commit | Check | What changed | Verdict |
|---|---|---|---|
| c8520ff2 | `taps/any-never-counts-*` | 90% of the drops must be counted within 12 s, not 2 s. A blind span must be listed at 2 s. | **Laxer on time.** The design needs 2.5 s, and no page promises less. |
| 13d87d39 | [75 cases became scenes](retired-scripts.md) | Each was read against its script. | The faults, times and limits are kept, and most verdicts are stricter. **Narrower**: they have no sockets, signals or files, and work takes no time. Six were never seen to fail. |
| b7c22c97 | The generator's honest IMAPS clients | Each account has one length of login. | **An easier workload**, changed after a seed had failed. The old device was wrong, since it changed its password's length at each try. An honest client with five lengths is still named. |
| a8df08f5, 1e4378f3 | `Whole` | It excuses a counted gap amid equal frames that ends at a restart. | **Laxer**, and changed after seed 93002494 had failed. The same loss was excused while it had no count. At first it also excused a standby on the writer's own interface, and no longer does. |
| d3cc6d4c, 1e4378f3 | The simulator's spools | Whole frames may fill them, as with `--spool`. | **Narrower**: no seed has the default's quarter. That alone had turned `known_issue_a_wrong_guess_…` round, so it is back. |
| 7bd4f0e8 | `known_issue_half_a_handshake_…` | The match comes when the other end speaks. With that end out of view, none must come. | **Laxer**: the old case is now pinned as a [limit](../docs/limits.md#traffic). |
| 3449e804 | `a_power_loss_at_any_step_…` | It no longer checks that its losses met each step. | **Narrower**. The 36 losses stay, and a new test pins `Retiring`. Nothing pins `Founding` or `Copying`. |
| 344358ba | `pairing::a_success_after_a_gap_…`, `so_does_one_whose_page_…` | A success in HTTP or POP3 comes after 21 s, not 5 s, and behind a slow page after 41 s, not 13 s. | **Later**, and pinned exactly. With 4 s, a refusal that the server delayed gave a false login. That test is stricter now. |
| b2603ddd | `a_second_keeper_of_one_name_…` | Control moves before the twin starts. | **Narrower.** It steps around a race: a new leader forgets `keeper_doubled`, which lasts 10 s. |
| d6074dfc | `Bounded` | A frame may have 512 KiB of rule text, not 256. | **Laxer**, for rule text alone, and changed after seed 62000396 had failed. Five changes of a list make six versions. |
| 87d80224 | `Whole` | It excuses a gap after the last frame in which no ingress captured. | **Laxer**, but as the check was meant (seed 62000033). It excuses no lost frame. |

### Found laxer, and mended
| Commit | Check | What was wrong | Mended in |
|---|---|---|---|
| dc2fd8cd | `keepers/full-disk-leaves-*` | Its race moved to `open.txt`. | c8520ff2 put it back unchanged, after the fix in ba9bb3e6. |
| 13d87d39 | `the_tap_of_the_answers_restarts_…` | The script's case killed the ingress for 6 s. The scene stopped and started it. | d5310484 plays both. |
| 8181d18b | Four tests of thinning in Redis | They left port 6379. | 344358ba has both ports. |

### As strict, or stricter
| Commit | Check | Verdict |
|---|---|---|
| 5ca78687 | `memory`, `numbers` | It only added three tests. |
| bd43a9bf | `what_no_source_ships_…`, and three known issues of thinning | Stricter. The user and the success must be found, and the count has a test of its own. |
| 13d87d39 | `a_new_leader_has_the_totals_…` | Stricter: three totals, in each status. |
| 570dd23d, 30be4de1 | Tests of the store, the reports and the protocols' harness | Only calls changed. |
| 2a083d10 | `rules_are_refused_before_…`, `every_built_in_rule_is_planted_…` | The same sizes now wait. Only the new rule is not planted, and it has its own attacks. |
| 00a27516 | `scan_outbreak` | The new behaviour is pinned. |
| 456dc2d4 | The scripts' library | The same limits. Set-ups wait on state. `slow_worker` kills its node at once, and `known` scripts that name no memory get 1 GiB. |
| 216fd702 | `a_saved_sample_still_opens` | It gains format 3. |
| 7bd4f0e8, 0d9913bb | Reused ports, junk with the real sum, `seen_twice`, `round_trip` | Stricter. The sixth connection of one second is pinned as 1 s late. |
| d41d0435 | `Whole`, `Vigilant` | As strict. Only frames that could be refused before may be dated later, and by at most 2.3 s in a calm run. |
| 5fee7fec | `it_leaps_after_the_cluster_…`, `keepers_that_return_with_slow_clocks_…` | The new step is pinned from both sides. The second keeps its case and checkers. |
| 30be4de1, 9faed5b2, 57e6ff78, cb4e5633, a0d5a424, 06ff5523 | Known issues that were turned round | The same cases, and more. |
| 312f2c1e | `provisional_alerts_are_those_…` | Stricter: a repeat now shows. |
| 08249498 | `only_a_sync_that_is_not_known_…` | It required a loss. Its successor uses real files. |
| 921b528e | `ssh-sizes.txt` | Stricter: 11 excuses are gone. |
| 18eec0d5 | `only_bytes_outside_an_http_body_…` | The same list, after a handshake. |
| 5502ced5, ee170985 | `flaps_that_overlap_…`, `a_burst_of_large_frames_…` | Stricter: 260 frames, not 780, and taps too. |

No case went from `fixed.txt` to `open.txt`. Eight went the other way.

c36f765e held an overload to 14 s, and 81aeec05 [took it out](refusing-at-the-head.md#why-it-was-taken-out) with its new tests. The checker of overloads and the tests of shedding
are those of bdffd18a again, byte for byte, and their known issues are back. 2eeb7e90 changed no check.

### The guarantees
| Commit | Change | Verdict |
|---|---|---|
| 0c9723e1 | A worker can also differ if a client forges a SYN at a source that has restarted or forgotten its flow. | **Weaker.** It is one more exception, and an open bug in the README. |
| d388c148 | Empty founders lose data with folders "from before the cluster grew", not "unused copies". | **Weaker in its words**, which now cover used copies too. |
| 30be4de1, 344358ba | In `docs/limits.md`, a false login needs a last reply that is missed or 20 s late, not one that never comes. | **Weaker**, and a success comes after 20 s instead of 300 s. |
| bd43a9bf, abcc29de | Long hellos, and rings sorted in several runs, are no exceptions. | Stronger. |

## Changed after 6cdc6deb
A model that wrote none of the product's code judged each by its diff. It wrote the three in the last table itself.

### Laxer or narrower
| Commit | Check | What changed | Verdict |
|---|---|---|---|
| cf8541eb | `files/killed-pipe-*` | A second ingest starts before the frames are looked for, and they must be accepted, not only counted. | Stricter in its verdict. **Narrower**: until that start they are still in no count. |
| b6f9f317 | `known_issue_empty_founders_…` | It asks whether a second cluster takes a source, not whether it is founded. | The old fault is tested and holds, but a second cluster is still founded and then gives way. What is left is listed as a limit, though [a command to found a cluster would end it](known-issues-of-0.5.0.md#limits-that-were-refuted). |
| 54582a0f | The generator's `carrier` mix | Its long flows have handshakes. | **An easier workload** for ingress, so figures of it compare only on the same frames. Two tests lost their flows with no start, and 0399b9b2 gave them back. |
| a1f66ba5 | `keepers/power-fails-*`, which is new | The log must begin with the earlier alerts, not equal them. | Right for its new workload, whose accepted frames raise more. It does not check those. |

### As strict, or stricter
| Commit | Check | Verdict |
|---|---|---|
| 6f2a8188 | `pairing` | This earlier commit only added a test. |
| 728069de, be2a78d1, f21b01cd, b25b08c0, 5848e704, 476b0b8f | Tests that moved, or whose calls changed | The same assertions and workloads. |
| a1ddb59e | The timers, and `layers` | Each timer keeps its value. |
| de21bbf7, 73ecd150 | The live benchmark, and the manual's metrics and problems | Stricter. |
| 113f88ff | `a_carriers_mix_has_…` | The old frames keep their limits, and the new ones have their own. |
| b6f9f317 | `second-cluster-*`, `a_second_cluster_on_…` | A harder fault, with the same assertions. |
| 3e72f440 | `known_issue_small_messages_…` | Turned round, with the same scene. |
| f7739af9, b86dc0b6 | The known issues of a NAT and of forged handshakes | Each leaves a narrower case that is expected to fail. The second uses packets, not counters. |
| 092c5134 | `expired_state_leaves_…` | One more entry, pinned exactly. |
| b2ff37f1, 59ba16b9, 4fa7d5b0 | Scripts and samples | New cases. The old ones are as they were. |

No case went from `fixed.txt` to `open.txt`.

### The guarantees
| Commit | Change | Verdict |
|---|---|---|
| 092c5134, 644992d8 | A worker can also differ from the reference while a young ingress learns that a tunnel is split. | **Weaker**, although both now find more than before. It is a known issue with a test. |
| b6f9f317 | Empty founders lose data only if no client recalls a later keeper. | Stronger. |

### The judge's own, which nobody else has judged
| Commit | Check | What changed |
|---|---|---|
| 37bf753a | The outside check's judge | A tap may have as many frames refused as its case has forged, and its tallies and alerts must still be whole. No earlier case forges any. |
| 37bf753a | `upgrade_in_place` | Its steps moved to the rig, unchanged. |
| 3a4ae6b2 | The new case `operations` | `seine scale` may say that the nodes which have joined run too few workers. **Changed after seed 409308 had failed**, in which one of two was dead. |

## Changed in the fixes after 6cdc6deb's release
A model that wrote none of the changes judged those from c8f49464 to 630807f1, and 91540e21 and e21ea227, by their diffs, and ran nothing. Laxer ones come first. "New" marks a check that was first written in this span.

| Commit | Check | What changed | Verdict |
|---|---|---|---|
| 40051e85 | The console's `provisional.test.mjs` (new) | Deleted. In 6 runs of 30 the page never showed the wait for a frozen tap, and that was not traced. | **Laxer**: nothing replaces it. Take it back from cf11d230, and find the cause. |
| 7d0bbfd9 | `a_crash_early_in_a_cut_…` (new) | Its 28 s begin when the gap is listed, not when `frames_missed` first shows. | **Laxer**: it had seen that problem lapse, which is not fixed. Fix it, and put `assert_names` back. |
| 347ffab3, 7d0bbfd9 | `the_pool_grows_for_a_repair` | Five runs, not one. Four must have gained by second 27, and all by second 34. | **Laxer**: the old run now misses second 27. Require `gains[0] > 0`. |
| 347ffab3, 7d0bbfd9 | `frames_that_were_thinned_…` | It allows one range refused as `overload` within 1.5 s of the outage's end. | **Laxer**, within bounds. Require that there is none. |
| 8a08a866, 96ed0ba8 | `quiet-tap-sheds-on-time unrelieved` (new) | From a lag of 9 s any alert may be missing. It later got its cores back at the end, and 60 s to catch up. | **Laxer** than the other forms, which are unchanged. Require the quiet tap's scanners. |
| 45af2234, 06059661 | `problems::shows` | The printed status has 120 s to name the problem, where it had one look. `Keeping up.` still fails at once. | **Slightly laxer.** Look again only after an election. |
| e21ea227 | `Vigilant` | If a keeper's clock was set and a tap ends over 10 minutes after its last frame, all that time counts as a loss. | **Slightly laxer.** Seed 516 showed a true, open bug, which `known_issue_clocks_that_leap_…` still pins. Between two frames such a leap was excused already. Drop this excuse with that bug. |
| 42de018c, 06059661 | `Innocent` | It excuses a failed try that its client never followed up, if its own tap lost nothing then. | A new excuse, but sound: the cluster's README had that rule before. |
| 42de018c | `RefusalsCounted`, for taps | A gap that ends at a frame's early stamp reaches to that frame's true time. | A new, narrow excuse. The listed gap is still that much too short. |
| 4d53ec4a | `RefusalsCounted`, for files | An exact copy of an earlier file's frame may be `out_of_order`, also if that one was shed. | A new excuse, but sound: the frame was counted before. |
| 42de018c | `Whole` | Beyond its 10 ns, a frame may be 1 ns later for each batch that ends there. | A new excuse, but sound. |
| 686e303e | `OnTime` | An alert that is stamped after all traffic, while its tap had ended, is timed from that tap's next start. | A new excuse, but sound: time stands meanwhile. |
| 2d6570cd | `a_busy_sum_…`, `a_score_has_no_cap_…` | Exact sums, at 16 to 32 bytes an amount. | Deliberate. Stricter on sums, but a key's bound of 32 KiB is gone. |
| 8234fef3 | The flows' model | A flow that starts again within 250 ms raises no start or attempt. | Deliberate. A real second attempt that soon is not counted either. |
| 91540e21 | `its_answer_may_be_stamped_first` (new) | Its UDP case must now give no try, where it gave one. It moved to one of two new tests of answers to a service's port. | Deliberate, and as exact: a listed scanner's probe has the same headers. A true UDP try whose answer is stamped first is missed again. |
| 686e303e | `state_is_blamed_only_if_…` | Blameless state is 100 MiB, not 400. | Deliberate: the limit fell from 512 to 128 MiB. |
| 8d28e115 | `a_rotated_file_may_keep_…` | It rotates a real forwarder's file, not one that only has mode 0640. | Deliberate, and an easier case. Without the folder's attribute, such a file is now repeated. |
| f5cfd207 | The flows' model, and the tests of cuts and first fragments | A client's cut bytes wait for a longer copy, and a late rest gives the whole packet. One more seed. | Deliberate, and as exact. |
| c5837cd1 | `damage_is_told_from_a_cut` | Zeros are a cut, so its damage has other bytes too. | Deliberate. Zeros have their own test. |
| a2e2ba9e, c5837cd1 | Two tests of blind spots | A tap with no sample counts as one-way. | Deliberate, and as exact. More is withheld. |
| 9fb5dafd, 3ccb1edb, 40051e85 | The feeds' tests | A prefix with host bits is refused. Many more cases. | Deliberate, and stricter. |
| 40051e85 | `an_offset_past_the_end_…` (new) | `seine alerts` warns and exits with 0, as an older test requires. | Deliberate. |
| 8a08a866, 258aa35c | The scripts' `launch` | It waits up to 60 s for an ingress to capture. | Three scripts lost their race or their limit on a start, and have them back. Only the 12 likeliest scripts were read for this. |
| 5285c5f6, bbb59915 | The syslog sink's tests | The honest receiver had ten tries, and has one again, with 10 s to close. Four refusals, not two. | As strict. |
| 8a08a866, 258aa35c | `needs.toml` and the schedule | Real processes run apart from computing tests and open bugs, and more scripts get still links. | The same limits, on a quieter machine. |
| c5837cd1, 797b21bd | `a_standby_whose_frames_…` (new) | A smaller spool, and a sixth of the scanners on the cut tap. | A lighter workload, but the standby's spool must still be over half full. |
| 347ffab3 | `a_new_standby_is_stopped_…` | The status may show the standby after the cut. The faults keep their times. | As strict. |
| 686e303e | `a_majority_goes_on_once_…` (new) | The third member is away for 15 s, not 25. | As strict: it is still away at the commit. |
| 90029ba6 | `releases::` | Format 6's samples are those of the release. | The same assertions. |
| d1d788b5, 2d6570cd | Two tests of wrappings, and the flows' harness | They leave out the new route and proof. | As strict on the old fields. |
| fe15a44f | The simulator's backups, and the block list's test | They follow new interfaces. | The same assertions. |
| 5285c5f6, d6933df8, 45af2234, 2f815975, 40051e85 | New tests of the config, places, syncs and attempts | Mended set-ups, and more samples. `--unset` replaces `set`. | As strict. |
| aa189c5d, 45af2234 | `a_spool_that_fills_…` | It sends until the refusal shows, and requires that during the outage, and its count. | Stricter. |
| 8a08a866 | `lost-pipe-holds-taps-16s` | An alert that never comes counts as late. | Stricter. |
| fe15a44f, 3f8f21ec | The simulator's runs | New checkers `Alike` and `Kept`, late copies and a wrong clock. | Stricter. |
| 7d0bbfd9 | `known_issue_keepers_that_are_all_starved_…` | Either symptom fails it, where both had to show. | Stricter. |
| 8234fef3 | `a_key_with_very_many_amounts_…` | No longer expected to fail. | Stricter. |
| 797b21bd, 2d22ee90 | Tests of overlaps, and of a pipe's spool | One more frame, an empty file and one more assertion. | As strict, or stricter. |

No case left `fixed.txt`. Nine joined `open.txt`.

The documents promise less in these places:

| Page | What is weaker |
|---|---|
| `lists.md` | Lists may take 64 MiB only if that is at most a fifteenth of the smallest node's memory. |
| `rules.md` | A busy key's sum grows with its traffic, where it took about 32 KiB. |
| `live-taps.md` | A pipe that stops amid a frame or before its header delays the taps' alerts by 13 s, not 1.25 s. |
| `operations.md` | Tight disks refuse floods from 128 MiB of state, not 512, and a file that could wait loses them too. |
| `lost-frames.md` | A loss on a tap that has shown no conversation withholds more of the other taps' misses. |
| `flows.md` | A remote mirror proves no address until it is named. A second attempt within 250 ms is a copy. A guesser can delay its blocking by forged refusals. |
| `limits.md` | The forwarder that has lost all its traces repeats a dated rotation of mode 0640 too. |
| `alerts.md` | A syslog peer that always closes over 3 s late is never believed. After a restore, a reader with no `mark` can get 409 for a sound offset. |
| `built-in-rules.md` | Where two taps swap a UDP request and its answer, `listed_contact` misses the try, and can name a host that answers. |
| `README.md` | Keepers can also lose their leaders at a restart beside 160 idle taps on three busy cores. |
| `backup.md`, `upgrading.md`, `capture.md` | Limits that were unstated: alerts that retention dropped can be saved again, an upgrade from 0.5.0 needs every keeper, and a copied spool passes for an ended ingress. |

## Changed after 5b6dfd8e
A model that wrote none of the changes judged those up to c2e871d5 by their diffs, and ran nothing. Laxer ones come first. "New" marks a check that was first written in this span.

| Commit | Check | What changed | Verdict |
|---|---|---|---|
| 86a1cc61, 4fec9f9f, 7728f1ab | `frames_that_were_thinned_…` | Its spool grew from 256 to 272 KiB after it had failed. One commit forbade `overload` at 384 KiB, and the next undid that. | **Laxer**: more room, and the old excuse. Require that no range is refused as `overload`. |
| 6f746234 | `known_issue_an_overload_costs_alerts` | It expects any breach of `SameAlerts`, not a missing alert. | **Laxer**: a false alert passes for the known issue. Require a missing one. |
| c0c11202 | `a_new_folder_has_the_first_frames_…` (new) | It asks only for a chunk by second 3. The kill, the checkers and the count of frames are gone. | It now fails without its fix, but is **narrower**. Keep the old part too. |
| c0c11202 | `so_is_one_from_a_few_dozen_…` (new) | Three more sizes. A prefix may now be named more than once. | **Slightly laxer.** Require one name for the five old sizes. |
| 4eaff6c0, 8cf13dfe | `a_tap_that_is_cut_off_while_the_clocks_…` | It had compared an empty list. With frames it failed at its 0.1 s, and now allows 0.5 s. Pairs that are over 60 s apart are left out. | Stricter in effect, but **its limit was raised**. `known_issue_taps_drift_…` keeps 0.1 s. Leave out only the pairs at a leap. |
| 6f746234 | `alerts_are_on_time_at_the_onset_…` | No longer expected to fail. It has 12 cases and every checker, but 30 s of overload, not 45. | Stricter in its verdict, on **a shorter workload**. Run the three old cases too. |
| 86a1cc61 | `a_forged_source_takes_…` | The peak leaves out 12 bytes for each older source. 8 KiB may be left at 1,000 s, not 4, and none at 1,800 s. | Deliberate for the peak. **Slightly laxer** at 1,000 s, when every window is over. Require 4 KiB. |
| 37bd7e82, 34b65291 | `dialogues::talk` | The client's numbers stopped wrapping. They wrap again, but avoid an ACK of 0, which the product takes for none. | **Slightly narrower.** Pin that ACK in a test of its own. |
| 34b65291 | `retries_under_tls_…`, `a_query_shows_who_asks_…` (both new) | Now expected to fail. The first lost its case of 25 delayed refusals. | Deliberate: their fixes were undone, and both are known issues again. |
| f65a0e95, 34b65291 | `of_ciphertext_only_…`, `a_fragment_changes_nothing_…` | Only downloads must ship no byte. Uploads have bounds, which two of them lacked at first. | Deliberate: clients' segments are shipped. |
| 37bd7e82, 34b65291 | `an_answer_is_due_also_…`, `a_flow_that_ends_before_its_timer_…` | Each lost a case, and has it back with its new answer. | Deliberate, and as exact. |
| 86a1cc61 | `whole_frames_cost_a_right_guess_no_room` | Its spool grew from 256 to 272 KiB after it had failed. | Deliberate, and an easier case: thinned frames are larger. |
| 86a1cc61, 5f7858ac | `one_off_sources_…`, `a_slow_scan_counts_from_…` | A source may keep 10 bytes after its minute, not 1. `a_miss_that_stays_alone_…` replaces the second. | Deliberate. The new test pins the threshold from both sides. |
| 6f746234 | The simulator's check of overload | Alerts are due in 14 s at an onset too. The patience counts up to the first status with a refusal, not to the refused frame's time. | Stricter on delay. Deliberate on patience, since frames are refused as they leave the spool. It is exact only to one poll. |
| acc11512 | `what_a_snap_length_cuts_off_…` | The login comes at 250 ms, not 1. | Deliberate, and as exact. |
| 37bd7e82, 86a1cc61 | The flows' model | A copied handshake opens the old flow again. | Deliberate, and as exact. |
| fd593940 | The incidents' model | A quiet time goes by all attempts' times. | Deliberate: the model had the bug. |
| a91c8e5d | The console's test of a crowd's silence | It silences a real crowd by its target. | Deliberate, and stricter. |
| 6ec15770 | `a_proxy_that_buffers_…` | The case with a timer of 3.25 s is gone, with the limit of 3 s. | Deliberate, and stricter: shorter timers confirm nothing either. |
| 8791c0c9, d8ad06ec, 7bb588af | Two tests of disks, and `replaced_rules_are_listed_…` | Their set-ups follow the new sums. | The same assertions. |
| 613d2a85 | The model of rejoining | Answers that are passed on have only random walks. | As strict on the old ways. No exhaustive run covers the new one. |
| e37d695c, 37bd7e82 | The rigs of the rules and the protocols | An event's updates reach the central tier together. A server sends a SYN-ACK, not a SYN. | As strict, and closer to a cluster. |
| 4fec9f9f, acc11512 | `a_wrong_guess_…`, `a_whole_copy_after_the_reply_…` | No longer expected to fail. The spool follows a disk, and the copy has its original's ACK. | Stricter, with a spool of the same size. |
| f65a0e95, 6f746234 | The known issues of a plain line, sprayed junk, a decoy and an ended huge flow | No longer expected to fail. Two more seeds. | Stricter. |
| 4d7932bc, 66be8bad | `RefusalsCounted`, `flaps_that_overlap_…` | A gap is held to its `at_most`. 104 frames may be lost, not 260. | Stricter. |
| 613d2a85, 7bb588af, acc11512, e8d4f5f9, 4fec9f9f | Tests of slow turns, full disks, FTP, TLS, silences and a pipe's spool | More cases, seeds and faults. | Stricter. |
| b4c74ad5, d8ad06ec, 613d2a85, 66be8bad, 6f746234 | Tests that were renamed, or whose calls changed | They follow new interfaces. | The same assertions and workloads. |
| 40b7655b | The simulator's card | A new capture's counter leaves out the frames of a dead link, as a running one's did. Changed after a test had failed. | As strict: the rig contradicted itself, and the checker gets the same numbers. |
| 520e6a18 | `any_spaces_and_tabs_…` (new) | Two listed addresses stay two entries. | As exact. |
| c0c11202, 2a154ae2, 011300b5 | New tests of a flood that fits, others' files and feeds | Less spare time, one more assertion and more samples. | Stricter. |

The laxer checks of the section before:

| Check | Its strictness |
|---|---|
| The console's `provisional.test.mjs` | Back in f1671bfb. |
| `a_crash_early_in_a_cut_…` | Back in 4d7932bc, at 12 times of the crash. |
| `problems::shows`, `Vigilant` | Back in 4d7932bc. |
| `quiet-tap-sheds-on-time unrelieved` | Back in 4fec9f9f: it requires the quiet tap's scanners. |
| `frames_that_were_thinned_…` | **Not back.** |
| `the_pool_grows_for_a_repair` | **Not back.** One of its five runs gains nothing by second 27, which is not traced. |

No case that was in `fixed.txt` at 5b6dfd8e has left it. `half-empty-disks-*` joined it, failed one run in 11, and is back in `open.txt`.
Three cases were in neither list for a while, and are now in `fixed.txt`. Four joined `open.txt`, of which fixes caused three.

The documents promise less in these places:

| Page | What is weaker |
|---|---|
| `guarantees.md` | A large burst is now excepted from the delay, while fewer overloads are. A flood is excepted from the 10 s before any refusal. |
| `operations.md` | A paced file is refused from a delay of 12.5 s. A flood can stay refused for 16 minutes. A forged SYN keeps 15 bytes for 15 minutes. Rule text over 1 MiB may take only a fortieth of the smallest node's memory. Other programs' files can cost frames after 5 minutes. |
| `operations.md`, `deploying.md` | A founding from folders that are over an hour old needs an operator's command. |
| `live-taps.md` | Time can stand for 10 s after an outage, not 2. |
| `lost-frames.md` | A two-way tap's absence withholds misses on other taps. |
| `alerts.md` | A syslog peer is never believed if it takes over 0.25 s to close, not 3 s. |
| `flows.md` | A cut segment of a login waits 250 ms. |
| `performance.md` | The journal takes 10.2 bytes a packet, not 7.9, and 26.7 for the carrier's mix, not 17.1. A tap takes 18% more CPU. |
| `capture.md` | An upload in clear, and a download over NFS or from a high port, takes its full size in a spool. |
| `README.md` | A first start in an outage can fill a small spool. A tap of headers ahead of a whole one makes a cluster differ in 1 to 3% of random dialogues, where it said "rarely". More known issues are listed. |
| `lost-frames.md` | The sum of a source's frames leaves out gaps that have no count. |
| `monitoring.md` | The shipped rules need Prometheus 2.42. |
| `CHANGELOG.md`, `upgrading.md`, `alerts.md`, `flows.md` | Limits that were unstated: some NATs double a login, TCP's fragments of noise are not thinned, an incidents' forwarder of 6cdc6deb needs a restart, all its unconfirmed lines can repeat, and tunnels share their room for fragments. |

## Changed after c2e871d5
A model that wrote none of the changes judged those up to 46754cc2 by their diffs, and ran nothing. Laxer ones come first. "New" marks a check that was first written in this span.

| Commit | Check | What changed | Verdict |
|---|---|---|---|
| 206c09f4 | `founders_that_are_rebuilt_from_old_folders_…` | It passed, and was deleted with the founding permit. | **Laxer**, on purpose. A second cluster is now a known issue for folders of any age. |
| e0cefd45 | `a_tap_that_starts_just_as_…` (new) | Its cuts last 0 to 1 s, not 1 to 1.6 s. | Easier, until 684f154e gave the old cuts back. |
| 3ab5e854 | The simulator's taps | Each has 2 MiB of memory for whole frames, as the product now has 192. | Narrower, until 684f154e let half of the ingresses lack it. |
| 002ac279 | `nor_does_a_long_decoy_…` | Its 13 cases gained 1,000 bytes of padding. | Narrower, until 46754cc2 gave the old inputs back. |
| f20b3d4b | `overload/shedding-cuts-*` | It was open, and was deleted. `an_overload_sheds_whole_pairs_…` must pass instead. | **Narrower**: no real processes. Under 15 of 1,500 pairs may be cut, where it was 100 of 12,000. |
| b48c37d7, e0cefd45 | Three new tests of listed contacts and lost starts, a random case of the latter, and two new tests of equal frames | The first four are expected to fail, and the last two are deleted. | Deliberate: their fixes were undone. |
| 206c09f4, 94028eee | `second-cluster-*`, `a_founder_with_an_old_folder_…` | Founders that wait take no traffic. The authority recalls its grants. | Deliberate. A second cluster that runs is the open case `old`. |
| e5528364, 002ac279, 19b23d05 | Known issues of syslog, TLS, swapped queries, a server's side, slews and a reboot | They must pass. | Stricter. The first four each leave a narrower known issue. |
| 7f1cf556, 4a60553f, 19b23d05, 3372e345 | The laxer checks of the section before, and `the_pool_grows_…` | Their limits and cases are back. The ACK of 0 is a known issue. | Stricter. |
| c160bec9, c26b7a3d | `a_forged_source_takes_…` | Four floods may leave nothing at 1,000 s. | Stricter, but a /64 keeps 8 KiB. Its 4 KiB is **not back**. |
| 339266a3, 28321550 | Lost starts, the model of rejoining and the test of lists | One more port, action and command. | Stricter. |
| fe86137b, 30b21087, 0aaae316, 18cdc46d, 592b6e12 | The check of silence, rigs, and tests whose calls changed | A faster look-up, and shared functions. | As strict. |
| 94028eee, e0cefd45, 7dad12bd, 28321550, eba0aa83 | Five scripts | New variants, another slow clock, and an early end at a breach. | As strict. |

Every case that was in `fixed.txt` is still there, though two were open from 0980686a to 96ddf082. Six open cases joined it.
As before, six scripts are in neither list: the three `load/load*.py`, `delay/forgotten-files-*`, `commands/rule-history-*` and `delay/large-central-table-*`.

The documents promise less than at ad885300 in these places:

| Page | What is weaker |
|---|---|
| `guarantees.md` | A worker can differ for any client that shows one tap a false start of over 4 KiB. |
| `operations.md` | Founders with old folders no longer wait for an operator. A change of rules can wait 8 s. A large change or a rebuild needs spare disk, and a file's credit is at most a 128th of that. |
| `lost-frames.md` | Any loss on a two-way tap can withhold other taps' misses. A login whose client's side may be lost is no guess, until a stopped or sealed one-way tap returns. |
| `limits.md` | Three more limits: a tap that is left behind loses its spool, a gap across a deleted interface has no count, and an SMTP guesser can pass for a mail. The second was a known issue. |
| `capture.md` | A tap that starts at a leap joins up to 2 s later. One over 80 Mbps no longer always has whole frames in memory, which was promised only within this span. |
| `metrics.md` | Control may get only half a scrape's timeout to answer, or 0.5 s in an outage. |
| `upgrading.md`, `operations.md` | A forwarder whose `--authorization` is a pipe needs a restart. Earlier releases ignore a restore's mark, so their readers may miss it. |

## Changed after 0e7236a5
A model that wrote none of the changes judged those up to 9ba59f5b by their diffs, and ran nothing. Laxer ones come first. "New" marks a check that was first written in this span.

| Commit | Check | What changed | Verdict |
|---|---|---|---|
| 4309db11 | `Innocent`, the simulator's check of silence | A SYN that was answered but not followed up may count as a miss while its tap was away, unless frames were lost or redated. Changed after a seed had failed. | **Laxer**, with no change of the product. It also covers a tap that was stopped or sealed, not only one that was cut off. It was then taken out again. |
| 07b0cc70 | `a_standby_takes_over_a_tap_with_no_…` | Its last step expected a lone standby never to begin, and failed once that was fixed. It now expects the tap to open, and a second standby to wait. | Deliberate, by another model's reading, but **not quite as strict**: no test asserts the exit with 1 of a standby that is stopped before it begins. |
| d02a405d | `retries_under_tls_are_judged_…` | It passed, and was deleted with its mechanism, which named honest clients. | **Laxer**, on purpose. A new test spares those clients. Any guesser that never closes is a known issue. |
| d0bb9efb | `without_keys_only_an_actors_first_alert_…` | Its later alerts no longer pass for repeats. | **Laxer** on repeats, on purpose: the guess lost new alerts. It now requires that one is counted. |
| 4a07f2d4, 5624d46c | `a_password_key_outlives_…`, `a_fin_or_a_reset_settles_…`, and two tests of `events_as_rules_change` | A login, a close or the end comes 100 ms later. | **Laxer** in time, on purpose: a flow with no SYN waits. They no longer cover a close or a second login within that wait. |
| 5624d46c | The tests of `starts.rs`, and of a late handshake (new) | Their longest lag is 99 ms, not 240 or 200. | Narrower, on purpose: the wait was cut to 100 ms. Longer lags remain known issues. |
| eaaec99f | Two scenes of a mirror that stops, and `taps/second-link-*` (new) | The scenes are deleted, and the script moved to `open.txt`. | Deliberate: their fix was undone. `taps/silent-mirror-*` is open in the scenes' place. |
| 9ba59f5b | `writer-dies-* soon` (new in the lists) | It moved from `fixed.txt` to `open.txt`. | It need no longer pass: the fix does not always hold. |
| 55987fcd | `a_node_that_stands_still_gets_…` | Its nodes are 50% busy, not idle. | Deliberate: shards count alike below 25%. The same assertion. |
| cd28b376 | `a_refusal_by_itself_counts_…` | A bare handshake proves no client. One with data does. | Deliberate, and held from both sides. |
| bbb4bd9d | `hearsay_settles_no_second_machine_…` (new) | It was deleted, since voters now forget the first machine. | Deliberate. The two tests of outdone memos require that the old disk does not vote. |
| d9e322f1 | `a_listed_servers_replies_…` (new) | Its later try gets an answer. | Another case. The unanswered one is gone. |
| 4309db11 | `checkpoints_are_taken_…` | The trim is compared with a shard's turn, not with a straight line. Changed after other draws had failed. | As strict: the same workload, and 1 s on both sides. It now copies the product's order of turns. |
| 63d4911b | The reference | It spreads a file's frames of one stamp, with ingress's code. | Deliberate. A comparison of the two cannot find a fault in that code. |
| 4a07f2d4 | `no_copy_is_kept_…` | It allowed a copy for 250 ms. | Back in 5624d46c. |
| 8c62b0fd, 46b7f0ac, 4a07f2d4, 6fa08dcc, 63b0509e | Known issues of hearsay, listed contacts, lost starts and a mirror in a mirror | They must pass, most with more cases. | Stricter. |
| 4a07f2d4 | The tests of two taps | Only scenes whose first data acknowledges 0 are renumbered. | Stricter. |
| 0795c344, 39469c07 | `an_overload_sheds_whole_pairs_…`, `keepers_that_are_all_starved_…` | At most 12 pairs are cut, not 14. The leaders must stay the same. | Stricter. |
| 46b7f0ac, 98c43d48, a3645bfa, 994e4db3, d506cc32, c859d059, 6fa08dcc | The model of flows, and tests of feeds, port blocks, receivers, zeros, configs, crowds, routes and cuts | More events and cases. A crowd's target is no longer trimmed. | Stricter. |
| 1679f92a | `datagrams_that_are_read_…` (new) | With no room, even a few flows must be refused. | Deliberate, and the old assertion stays. |
| 8c62b0fd, 7f56639b, 8eac7776, 6c72ed9b | The models of rejoining, rigs, and tests whose calls changed | New interfaces and shared functions. | As strict. |

Of the laxer checks of the section before, the 4 KiB of a /64 is back only as a known issue. `overload/shedding-cuts-*` is back only as the open case `reversed`, so its plain case is **not back**.
Every case that was in `fixed.txt` is still there, and four open cases joined it: `writer-dies-* 0.4`, and `accepted-work-*` with `instant`, `lost` and `shed`.
Its `pipe` and `incidents` are still in `open.txt`, though the README no longer names them. No earlier script was edited, nor was `needs.toml`.

The documents promise less than at 0e7236a5 in these places:

| Page | What is weaker |
|---|---|
| `protocols.md`, `CHANGELOG.md` | A session under TLS is judged only at its close. |
| `backup.md`, `CHANGELOG.md` | A dropped alert with no key is known only if it tells of its incident's first attempt. Only whole files count their attempts once. |
| `flows.md` | A client that has sent no data is not proved, nor one behind an unfinished routing header. A file's frames move by 1 ns after 8,192 of one stamp. |
| The flow crate's `README.md`, `CHANGELOG.md` | A flow with no SYN can give its first events 100 ms later, and a change of rules can turn what waits into a gap. |
| `built-in-rules.md` | A listed address's request excuses answers for 10 to 15 s, not a minute. |
| `input.md` | A cut file can lose a last whole frame that ends in zeros. |
| `operations.md` | Shards are spread by their packets only once a node is 25% busy. Those that run in shifts make alerts late. For `no_memory`, even a few flows of datagrams can be a flood. |
| `alerts.md`, `commands.md` | A reader with no mark gets 409 beyond the first restore, not the last. A syslog peer can get an alert four more times. `[]` does not take out `set` or `tune`. |
| `CHANGELOG.md` | An earlier release's receipt needs that release if over 8,192 frames share a stamp. A standby with a wrong name opens that source. |
| `README.md` | More known issues are listed, among them a saved alert that one old disk can lose, and a stopped mirror's frames that are in no count. |

`guarantees.md` drops its exceptions for forged starts, a young ingress and totals that step back. All three are still known issues, so only the promise is stronger.
