# Checks that the fixes of 0.4.0 changed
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
| `live/quiet-tap-sheds-*` (b58eb849) | Its worker was relieved at a lag of 4 s. | A slow machine missed its set-up. | The old workload is back, and `relieved` runs beside it. |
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
