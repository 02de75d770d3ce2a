# Checks that changed after 0.6.0
A check that is changed must stay as strict. Where the product withdrew something on purpose, the new check must require that the case is refused or named.
Somebody who wrote none of these changes judged each by its diff, from fa3be70e to fe7150f4. Nothing was compiled for that, and a row says so where a script was run.
[The earlier changes](changed-checks.md) have their own file. The verdicts are of the commits that the rows name.

## Laxer, and a wrong answer can pass in silence
| Check | Commit | What changed | Verdict |
|---|---|---|---|
| The comparison of thinned flows with whole payloads | 29bbe401 | It covered every random flow. It now skips any with junk, forged segments, urgent bytes or loss, and any with port 443. Workers are still compared with the reference on all, but that thins too. | **Laxer, and it hid a bug**, see below. No test requires an `omitted` anomaly wherever a verdict is lost. A few cases made by hand do. |
| `noise_around_its_commands_…` | 29bbe401 | All 400 logins had their user and no other event. Now 380 must have it, and any other event may come. | **Laxer.** The other 20 need no anomaly, and a false `login_failed` would pass. |
| `long_users_are_cut`, `a_digest_fails_unless_…`, two tests in `http_random` | 29bbe401 | A thinned user may be any prefix of the right one, down to one letter. | **Laxer**, and nothing names the cut. The manual states it. In 240 requests that were cut at a full segment near their credentials, every user was whole. |
| `a_later_copy_gives_what_was_cut_off_…` | f997e241 | The copy comes after 249 ms, not 900. | **Narrower**, as the guarantees now say. No test pins what a later copy gives. |
| `a_jump_stops_nothing_if_…`, which follows `known_issue_close_wild_…` | 7d8db21e | The old test's two inputs must both be right. The new one pins inputs that still move time. | Stricter for those two. The rest of their kind is a known issue. |

**The bug.** A client makes 30 wrong guesses over HTTP in clear. It then posts a body that starts as a record of TLS, and puts the right credentials in the same segment.
That segment is bulk if the server's port is 443 or 8443, or if the client takes 443 as its own and the server's port is unusual. 0.6.0 raises `guess_succeeded`.
The new thinning raised neither that nor an anomaly, since it named only a *refusal* of a request in a hole. Both programs were run on the same captures.

Since 49c3e4f4 a response that finds no request raises the anomaly. That fix was read, not run. By its code one way is left: the hidden request asks the server to close,
and a visible decoy follows it. Then no response is too many, and the decoy takes the 200. A build from before the fix hid that login too.

## Laxer: a case holds now because its check changed
| Check | Commit | What changed | Verdict |
|---|---|---|---|
| `upgrades/called-off-upgrade-*` | 2407e060 | It required that the spool is sent, or that the old program stops. It now requires a warning, untouched files and a count, and went from `open.txt` to `fixed.txt`. | **Laxer: the frames are still lost.** They are named. It is no case that no program can mend, since [one cure](live-upgrades-from-the-last-release.md) was weighed and not built. It stays a known issue. |
| `upgrades/upgrade-beside-a-dead-keeper-*` | 2407e060 | It upgrades from 0.6.0, not 0.5.0, and went to `fixed.txt`. | **Another case.** The wait from 0.5.0 is unchanged, and has no test now. |
| `delay/late-mirror-delays-alerts` | 5424c832 | It judged the soonest of a pair's first five alerts. It sends 45 scans, and judges the soonest of the last five. It also requires every scan and frame. | **Laxer**, and more than it needs: 44 of 45 alerts could be late. In one run the first three took over 2 s, and none after the sixth took over 1.3 s. |
| `restores/second-cluster-* old` | c2da92d7 | The first cluster's alerts may be hidden while the status says "kept apart". | Laxer in that point, but named, and only after an operator has ordered a second cluster. Founders that start one by themselves now fail it, and no loss is excused. |
| `upgrades/upgrade-from-0.1.0-amid-*`, `-splits-*` | 0f6ec733 | They run `seine upgrade`, not the old `down` and a new `up`. | Narrower. The old steps still lose verdicts. `a_switch_after_a_drain_…` and `live-upgrade-loses-* undrained` require that this is named, though neither starts from 0.1.0. |
| `taps/boot-within-*` | 8f38497e | With a wrong clock it required the alert at its true time. It requires no alert, 30 missed frames and advice. | Withdrawn and named. A right clock with no time service now loses its frames too, which `unset` pins. |
| `frames_of_one_nanosecond_…` | a28e14a3 | All frames had to keep their time. Each must have the time that a replay of the receipt gives. | Laxer, but listed, and the reference agrees. |
| `a_key_keeps_its_memory_…` | 9a10307b | It required one window, and failed. It requires two, of the cell alone. | The bound was restated, not lowered. It costs no answer. |
| `taps/crashes-lose-captured-frames socket overflow`, which is new | 40c4b828 | It failed 20 runs of 20 with a ring of 1 MiB, and got one of 16 MiB. | **Its workload changed after it failed.** It still requires drops and an exact count. The small ring loses frames in a crash and counts them as missed. The manual says so, but ingress accepts such a ring, and no test pins that count. The manual's 8 MiB is untested too. |
| `a_receiver_that_never_closes_…` | 38d6ee3b | The known issue's assertion was turned round. | It pins repeats, and never a loss. |

## Laxer or narrower in other ways
| Check | Commit | What changed | Verdict |
|---|---|---|---|
| `so_does_one_that_would_fill_the_disks` | b2f3c2bb, fa6464ad | Its live tap is gone. `a_tap_spools_such_a_flood_…` requires no refusal and the wire's alerts, once the disks are given room. | **Laxer, and its workload changed.** The wait is on purpose, and named. But the new test drops the spare founders, with which a keeper's disk did overflow. It also drops the default tuning and the simulator's full check. That overflow has no test. |
| `overload/shedding-cuts-* reversed` | f5f723b9 | It left `open.txt`, and is in no list. `so_does_a_heavy_one_if_all_fragments_are_reversed` must pass. | **Narrower**: no real processes, and the scene passes if no pair is whole. The script was run once on three cores and held, with 681 whole pairs. |
| `clients/pipe-whose-clock-steps-back-*` (2 cases), `-steps-a-little-*`, `lost-pipe-* quiet` | 8a8ce929 | They required a saved alert beside a pipe that stands. `pipe-holds-a-taps-alerts-in-silence` requires a named problem with advice, a provisional alert in 15 s, and the saved one after a seal. | Withdrawn and named, for all four inputs. |
| `a_quiet_pipe_stays_open_…`, `a_pipe_that_is_quiet_at_first_…`, the outside check's `files_beside` | 8a8ce929 | They require the refusal, the end at the deadline, or the pipe's name in each second. | Withdrawn, and refused or named. Only the promise on delay is excused, and that is checked last, so it masks no other. |
| `Innocent`, in `has_own_loss` | 5a497d02 | A time in which one writer was only unheard is no loss of its own. | Laxer, and sound. It excuses only a SYN that its client did not follow up, on a tap that lost no frame near it. Such a SYN was already excused with no cut. |
| `destroy_keeper` in the simulator | 529edba1 | It waits for the founding. | Narrower draws. A founding now needs every first keeper, and waits aloud for one that is missing. |
| `upgrade-leaves-a-dropped-* from3`, `writer-dies-at-* 0.4`, the outside check's live upgrades from 0.2.0 to 0.5.0 | 2407e060 | They are gone. | Withdrawn. The refusal is tested from 0.4.0 and 6cdc6deb, and not from 0.3.0 or 0.5.0. |
| `a_transfer_in_clear_is_thin_…`, `little_of_a_body_…`, the tests of ciphertext | 29bbe401 | A segment may keep 90 bytes, where it kept none. Text may keep 1/18, not 1/60. A download of ciphertext may keep 20 bytes a segment, not 0. | Laxer in cost alone. They have more contents, and the bound with no start in view fell from 64 to 20. |
| `thinning_changes_no_event_of_an_honest_dialogue`, `no_decoy_hides_a_login_…`, `fragments_may_come_in_any_order_…` | 29bbe401 | The first leaves out HTTP on port 443. The second asks for the login, not for equal events. The third compares with whole payloads only where no decoy overlaps. | Narrower. The second gained the long decoy, which was a known issue. |
| `no_copy_is_kept_of_segments_…` | f997e241 | It measures after the wait. | Narrower: nothing bounds what a forged segment holds in its first 250 ms. |
| The model of flows | f997e241, 34f38a19 | Its frames have no acknowledgements, so their cuts are gaps at once. | Narrower: the wait for a longer copy has left the model. Cases made by hand cover it. |
| `delay/building-rules-*`, which is open | 38c9d57d | It accepts a refusal of the change, also in its control. | Laxer: it holds if the rules never change. `rules_that_are_not_built_in_time_…` pins the refusal. |
| The unit tests of `dating` | 8f38497e | Two earlier boots of a spool with no notes may overlap. | Narrower, for spools of earlier releases only. |

## Found as strict
| Check | Commit | What changed | Verdict |
|---|---|---|---|
| `taps/prompt-seal-*` | 5e7cce8e | It kills the rings' holders with the writer. | Only the set-up. The old steps were run: with a ring that survives, the advice that it tests never comes. |
| Seven scripts with a pipe beside a tap, and `a_pipe_that_keeps_giving_old_frames_…` | 8a8ce929 | They announce the pipe, or open it first. One ends tcpdump before it waits. | The same workloads and limits. |
| The scripts that upgrade live | 0f6ec733, 2407e060 | They start from 0.6.0. One stops and starts its ingress, where it reloaded. | The same verdicts. `upgrade-leaves-a-dropped-*` now requires that `upgrade` passes. |
| `set-after-an-upgrade-*`, `full-disk-stops-an-upgrade`, and four more that need an earlier format | 2407e060 | They start from another release. | As strict. The first two were also run from their old releases, and held. |
| The tests of founding, and every rig's `keepers found` | c2da92d7 | Founders must wait, and a second founding must be refused without `--again`. | As strict. The simulator's known issue is among the cases that must pass. |
| The tests of restores | ea5d260c | Earlier frames must be refused as `late`, and the figures be those of the backup and the frames that were taken. | Withdrawn and refused. The simulator's test became two, of which one keeps the full check. |
| The API's readers | 66dfef0a | A bare offset must get 400, and the lost log's mark 409. | Withdrawn and refused. |
| The tests of syslog and HTTP receivers | 38d6ee3b | No late close confirms, and nor does a count of rejected records. | Stricter against loss. |
| The browser's tests | d56bbe0e | The pointer keeps moving in one, a span counts by packet time in another, and a silence gets a rule first. | As strict. The resting pointer and the empty silence have new tests. |
| The tests of takeovers | 5424c832 | Equal frames that a copy left out must be placed exactly. A first frame that is stamped too early is sent, beside the same gap. | Stricter. |
| The tests of a clock's leap | 6ec46624 | They require no leap and a named lag, with the same traffic and alerts. | As strict, and they gained leaps of 600 s and a year. |
| The tests of two taps | f997e241, 34f38a19 | Their exclusions are gone, and lags reach 240 or 249 ms. Other tests' times moved by the wait. | Stricter. |
| Tunnels' fragments, and the checkers that replay a receipt | f5f723b9, d3fd6151, ae0d796b | The first fragment is read at once, and the first scanner must be named too. | Stricter. The checkers follow the receipt's new field. |
| `a_refusal_whose_request_was_lost_…` | 814af7c0 | Its event is marked as unasked. | The excuse shrank, and a new test holds the other side. |
| The built-in rules' tests: attempts, listed hosts, DNS, and the tables of verdicts | bb8ff9ee, 3b7f506b, ec101c71, 997d89d3 | A count must be exact, two known issues must pass, an empty answer ships its count, and two tables were added. | Stricter. No row or planted attack was changed. |
| `a_refusal_by_itself_…`, `waiting_bytes_are_read_only_if_…`, the SSH script of `thinning` | 8304bf74, 7f4d6c07, 29bbe401 | A lone byte is 1 and not 0, data comes 1 ms after a reset, and a record has a length that SSH allows. | The same assertions. |
| The helper of `forged`, and `opens_a_saved_slice` | fe7150f4, 34f38a19 | Segments have real acknowledgements, and failures are collected for a second more. A slice of version 1 has no TCP header. | The same assertions. The longer time can only show more failures. |
| `a_file_that_is_ahead_lets_…` | e28db627 | It reads ten times a second. | The same limits, on truer peaks. |
| `overload/keeper-never-frees-*`, `keeper-that-moved-back-*`, `many-alerts-* incidents small` | 948f05cf, 7371958e | The first waits for the trim and not for a size. The last also requires advice. | As strict. |
| `many_new_patterns_wait_…`, `what_other_programs_take_…` | 38c9d57d, b2f3c2bb | A change is refused at 8 s, and an hour of tight disks costs a file no pair. | They pin the new behaviour from both sides. |
| `a_packed_file_that_ends_in_zeros_…` | 248f1904 | A whole gzip or bzip2 file with zeros after it is no cut. | It still requires every frame. |
| Known issues that lost `should_panic` | | The same bodies must pass. | Stricter. |
| Unit tests of idleness, rescues, redating, the thinner's table and recalled keepers | | They went with their code. | Their situations are in the rows above. |

## The lists and the guarantees
Four cases left `fixed.txt` with no successor of their own name: the two of `pipe-whose-clock-steps-back-*`, `from3` and `0.4`. Three left `open.txt` and did not reach `fixed.txt`:
`lost-pipe-* quiet`, `pipe-whose-clock-steps-a-little-*` and `shedding-cuts-* reversed`. Each has its row above. The lists' rule asks for 30 runs in a row before a case moves to `fixed.txt`. This reading did not check that.

The five promises keep their words. The first and the third now mean less in two ways, which the guarantees state. The reference reads only what ingress ships, so a verdict that thinning hides is no
difference from it. And taps must agree within 250 ms.

## After that reading
The reader's own edits were made: `late-mirror-*` judges the slowest of its last 20 alerts, the control of `building-rules-*` accepts no refusal, the scene of reversed fragments needs a whole pair,
and the ring of 1 MiB is back as `socket overflow tiny`. `shedding-cuts-* reversed` is listed again, among the cases that fail no run, since it needs a starved machine to judge.

The stricter `late-mirror-*` failed 3 runs of 10, all with 2.2 s, beside ten other clusters and a compiler. Those runs did not print their delays, so a shared stall of one second is only the likely cause. In 34 more
it held, and in the 14 that were read the first eight to ten alerts took up to 3.9 s and the rest 1.2 s. It now runs among the cases that judge a delay.

The first run of all tests then showed two more that the designs had outdated:

| Check | What changed |
|---|---|
| `an_interface_that_is_down_and_frames_that_are_missed_…` | It kills the ring's holder with the ingress, since a crash alone no longer misses a frame. It waits for the count, which now shows a step after the problem. |
| `streams_with_no_start_in_view_…` | Unknown text had to ship whole. It must now take 64 to 170 bytes a segment, before and after a restart. |
| `verdicts/one-answer-excuses-a-flood` | Its good answers had no record, and such answers to random names now count as a flood's. They have an address. The rates and verdicts are the same. |
| `upgrades/writer-dies-at-the-upgrade-* soon` | It failed once, and is back in `open.txt`. |
| The tap drill's `crash-alone` | It requires a counted loss, and failed when there was none. It kills the ring's holder too. |
| `AppliedOnce`, in 9e6bf6eb | A successor may bring frames up to 0.25 s out of order, if the last writer's ring dropped them. Each still counts once. |

## A second reading, from faf34aa5 on
Another reader, who wrote none of the changes, judged these by their diffs, and the last table too. Nothing was compiled. Trials ran `seine detect` of c92d4d26 and of 0.6.0 on made-up captures.

### The last table, and two replacements
| Check | Commit | Verdict |
|---|---|---|
| `AppliedOnce` | 9e6bf6eb | **Laxer, and it excused a bug:** those frames were sent with false times. c68ea4a5 mended that and restored the checker. |
| `an_interface_that_is_down_…` | e9922de4, 4f110243 | As strict. The count must still be exactly 100. |
| `late-mirror-*` | 4f110243 | **Laxer in its conditions.** It got spare cores after it had failed, on the guess of a shared stall. [A later failure](proofs-at-the-seam.md#the-rows) fits a bug. Its limit is unchanged. |
| `crash-alone` | 8a483273 | As strict. A crash that spares the ring must lose nothing, in `crashes-lose-captured-frames`. |
| `streams_with_no_start_in_view_…` | e9922de4 | Another requirement, as tight on both sides. It no longer shows that a restart hides no login, which a function of one packet cannot do. |
| `one-answer-excuses-a-flood` | 127d7630 | Its plain form is as strict, and the old input still holds. **`lossy` has another workload:** the old one was run, and now names the honest clients. Their answers were all empty, which the rules take for a flood on purpose. |
| `restore-finished-*`, now `emptied-restore-waits-*` | c2da92d7 | As strict. Only the edit of a file that no longer exists is gone. |
| `upgrade-loses-a-success-* 0.4` | 2407e060 | The same case, with no argument. The form from 0.5.0 was in neither list. |

### Laxer or narrower
| Check | Commit | What changed | Verdict |
|---|---|---|---|
| `a_burst_of_new_flows_that_the_cluster_makes_up_…` | 11df292d | Its burst must now lose frames. The test that allows no loss has 200 flows, not all new ones, and 2 s, not 4. | **Laxer, and a weaker promise.** The new workload was halved after it failed, untraced. It is a known issue. Both tests gained a comparison with the wire's alerts. |
| `known_issue_an_overload_costs_alerts`, `known_issue_an_overload_changes_…` | 11df292d | Any random rule may raise alerts that the wire would not. Before, none could name another subject, and only one could differ at all. | **Laxer** for random rules, and more than it needs: one of them fires on a count that is not reached. Built-in rules are held as before. |
| `Whole` and `Vigilant`, by `has_no_lag_yet` | c68ea4a5 | A takeover may list a gap while no frame can have told the lag. | **Laxer, and sound.** `Whole` then requires every frame, and a scene pins it. It is now a limit. |
| `Vigilant`, by `was_unheard` | c68ea4a5 | A new session after a silence beyond the patience counts as time away. | **Laxer.** It is plausible, since time went on without that tap, but no scene pins it. |
| `Bounded`, by `first_batch_bytes` | c68ea4a5 | A seed's taps know the run's batch size from their start. | **Its workload changed after it failed.** Since f703a312 a quarter of the seeds play the old case again, with a bound that allows those batches. |
| `taps_catch_up_with_clocks_…` | 9138a342 | Blind spots count only until the tap has ended and the traffic is over. | Laxer, and sound: no frame can lie in a later one. |
| `frames_that_are_held_up_…` | c68ea4a5 | A gap counts as listed. It also plays two mirrors. | Slightly laxer for one interface, and wider. |
| `a_follower_that_is_cut_off_builds_…` | 335e8a1b | It runs with no runners. | Narrower: it no longer covers the default. |
| `noise_around_its_commands_…` | 76a2a531 | Each login must be exact, or have an anomaly. | Stricter against silence, but it dropped the floor of 380 users. That is back since 01f048b0. |
| `long_records_on_a_port_of_tls_…` | 76a2a531 | Records have 1,200 bytes, not 1,000. | Laxer in cost alone. |
| `nor_do_other_honest_names_…` and `padding_hides_no_short_first_segment_…`, which are new | 4a85737f | The first leaves out a family that failed, and the second cuts binary starts only at 2 and 3 bytes. | Narrowed to what passes. See the rows below. |
| The planted `tunnel_sweep` | 4a85737f | Its alert is due 1 s later. | Laxer in time, by the wait that every miss has. |
| `no_copy_is_kept_of_segments_…` | e64b3149 | It failed by 1 byte, and packed connections are now counted in steps of 16. | Its measure is coarser, by 15 bytes at most. It rounds up, as the allocator does. |
| The browser's `comesToSay`, and three waits | 4964f05f | Limits of 0.5, 3 and 6 s became 30 s. Sleeps became conditions. | **Laxer in time.** The texts are the same. |
| `lib/base.py` | 52b2635d | Every script but one sets `SEINE_NO_DRAIN`. | Narrower: they would not notice a false refusal. `live-upgrade-loses-*` and the Rust tests would. |
| `building-rules-*` and `lists` | 1160df20 | They moved to `fixed.txt`, though they accepted a refused change and had each failed once. | Mended: they accept none since 6a94a00e, and 3b742a42 put them back in `open.txt`. |
| `writer-dies-at-the-upgrade-* soon`, now in `fixed.txt` | d47c3251 | The case is unchanged. | As strict. It moved after 10 runs, and then held in 20 more. Its cause is traced, and `lull` pins it. |

### As strict, or stricter
| Check | Commit | Verdict |
|---|---|---|
| `called-off-upgrade-*`, `live-upgrade-loses-* undrained`, `a_switch_after_a_drain_…` | 8cdf5964, 52b2635d | Stricter: every frame, and a refusal. The first waits up to 60 s where it slept 12, and never judged a delay. |
| `releases::*`, `saved::*` | 52b2635d | As strict on the data. They override the refusal, and the killed samples require it first. |
| The excuses for an early first stamp and for a leap in a storm | c68ea4a5 | Gone, so stricter. |
| The tap's tests of sightings, and of wild stamps | c68ea4a5 | The old cases and more. The pinned fault shrank from 29 days to 14. |
| `fragments_may_come_in_any_order_…`, `so_is_its_success_…`, `long_users_are_cut`, `http_random`, the oracle `thinned_and_whole` | 76a2a531 | Stricter: a loss needs an anomaly, and the oracle has no bulk. The two of HTTP allow an anomaly beside right logins. |
| `in_any_flow_it_costs_…` and `whatever_a_client_pads_…`, which are new | 76a2a531 | They bring back the comparison with whole payloads. They pass on their fixed seeds only, and the first excuses bulk with no handshake. Both are known issues. |
| `a_tap_carries_the_time_…` and `a_right_clock_keeps_its_stamps_…`, which are new | edbfa41f | Their set-ups changed so that they fail without their fixes. The first may catch up in 15 s, not 5, which is the promise. |
| The store's tests of turns and of leaders | aeee1dc3 | Stricter: no turn applies anything, and runners are doubled. `shared_work_is_done_once_…` went with its code. |
| The simulator's jobs and faults | 0fb5df8b, d2f764d4 | A step takes 0.5 ms whatever the disk. A new fault redraws all seeds. |
| The tests of rule tables, of flows' sightings and of layers | 3e257a94, 062d2bf8, fa2f893f | The same bounds on new interfaces. Sightings must be freed sooner. |
| `round_trip`, `every_encapsulation_…`, the tests of tunnels | 4a85737f | More cases. The second ignores the new `wrapper`, as it does `route`. |
| The day's `is_forged` | faee2e78, 11df292d | It reads the keys that receipts have, and also takes the victim's replies for forged. No honest frame has that address. |
| `so_does_one_that_would_fill_the_disks`, and `a_tap_spools_such_a_flood_…`, which is gone | 11df292d | Stricter: the live tap is back as in 0.6.0, with spare founders and the full check. So that known issue is ended. |
| `a_flood_that_is_tried_again_…`, and the other tests of admission | 11df292d | The first went with the trials, and the scenes of the grant cover a lasting flood. The others assert the same. |
| The scheduler's crowd | aa31da47 | Fewer cores for each test, so harsher. |

### Rows that had become limits, or had been deleted
A row may be a limit only if no program can mend it. Each was tried against that.

| Row | Verdict |
|---|---|
| A second cluster by an operator's order; syslog behind a proxy; a quiet pipe beside taps; a power loss; a user that 0.1.0 never stored | Agreed. The two cases look alike, and each of the first three had two designs. |
| A gap or a wait while no frame has told a lag | Agreed. The guess that avoided it lost frames in silence. |
| A cut name with one long label; the first two forged SYNs of a search; a balancer of 150 backends in strict turn | Agreed. A tunnel, two clients and a search show the same frames until the alert is due. The balancer was run, and is named. |
| A sweep with GTP's notices that no host refuses; 150 random names with only empty answers; a swapped UDP probe of an unread protocol | Agreed. Each has a look-alike with the same frames. |
| A crash of a pipe's ingest | **Refuted.** The prototype with `tee(2)` worked, and the next ingest could list a gap. |
| A crash beyond a quarter of the ring | **Refuted.** That share is a choice. Only the page on capture stated it. |
| A boot with no time service | **Refuted.** Its time cannot be known, but its frames can be kept, as 0.6.0 did. |
| The lag after clocks are put forward | **Refuted.** The lag is known, so alerts could be dated right. The lost scans are ended. |
| A second link under one name | Its test passes unchanged, but its frames are in no count, and no cure was built. |
| A login that hides on a port of TLS | **Not ended.** After 30 guesses and a hidden success on port 443, 0.6.0 raises `guess_succeeded`. c92d4d26 raises only `password_guessing`. |
| Padding | **Not ended** amid a message. With 40 LDAP binds or SSH key exchanges that each have a padded ACK between two segments, the client gets a proved `tcp_overlap`. 0.6.0 named only the first. |
| Searches for tunnels | The hosts that mirror themselves are ended. A sweep of 1,000 targets with one unrelated inner flow is **missed**, and with one flow for each it is named. |
| An upgrade that is called off, a writer that dies at the switch, a change with no drain, `/api/status`, the loop at a young takeover | Ended. Each has a test that is as strict. |
| One fresh seed in 2,000 fails | **Not ended.** Those seeds are traced, but five of [the last 10,000](proofs-at-the-seam.md#the-last-sweep) fail, which is the same rate. |

The trials also found a new false alert. Forty simple LDAP binds with a password of 1,800 or 2,400 bytes raise `tcp_evasion`, and 0.6.0 raises nothing. One of 1,500 bytes does not,
nor do Kerberos tickets of 1,800 or 3,500 bytes in LDAP, SMB and HTTP, or such tokens in IMAP. 01f048b0 mended it, and the same captures now raise nothing.

The other trials gave the same on 56d0cee3. All that is refuted or not ended is among [the known issues](../docs/known-issues.md).

## Since a6c39c89
| Check | What changed | Why |
|---|---|---|
| `labelled-captures.py`, `sort-counts-*` | Nothing. 132c4596 only renamed them: Git shows each with the same content, and all four lines are in `fixed.txt`. `field/sort-counts-frames-twice.py` is now `files/sort-counts-a-grown-files-end-twice.py`. | |
| `full-disk-stops-an-upgrade.py` | It is back in `fixed.txt` as it was, and `quiet` is gone. | [Its bug is fixed](bugs/k11-full-disk-stops-an-upgrade.md#an-entry-that-only-the-full-disk-has). |
| `crashes-lose-captured-frames.py overflow` | Its sender stays on one core. The frames, the ring and the verdict are the same. | [Its set-up could fail](test-scheduler.md#three-that-failed-by-chance). |
| The cost search | It prices traffic again before it believes a new summit. | [The first price was false](bugs/waiting-commands-were-searched-at-each-segment.md). |

## A third reading, from a6c39c89 on
A reader who wrote none of the changes judged them by their diffs. Nothing was compiled. Trials ran release builds of 7f6c639f and a6c39c89.

### Laxer or narrower
| Check | Commit | What changed | Verdict |
|---|---|---|---|
| `a_flood_makes_no_backlog_on_half_busy_keepers` | a38ac9b0 | A batch may wait 0.15 s, not 0.3. The least grant is a quarter of other work, not half. | Stricter on the wait. **Laxer on the grant, and a weaker promise:** a rationed flood is sure of half as much, by design. |
| `a_seal_ends_a_lone_ingress_…` | d6f82be7 | The status has 0.3 s after the ingress's exit to show the seal. | **Laxer in time, after it failed.** The cause is traced: the journal told the ingress 25 ms before control. A seal that is undone and redone in that time would pass. |
| The route check of `lanes_that_double_…`, now `a_bursts_routes_…` | 60d49555 | It lost its cut and fragmented frames, and two of four mixes. | **Laxer.** Those are the frames that a burst's decoder treats apart. |
| `a_scanner_that_does_not_fit_is_still_named` | a38ac9b0 | A scan of 24 s, not 4, and a limit on the delay. | Laxer, and sound. The old scan must now lose nothing, in a new scene. |
| `a_burst_of_new_flows_that_does_not_fit_…`, now `one_that_it_cannot_make_up_…` | a38ac9b0 | A burst of 8 s, not 4. | Laxer, and sound, in the same way. |
| The two tests of a tap's threads | 60d49555 | Two slow turns add threads, not 4 or 24. The case of a cold start is gone. | Laxer, and sound: threads now go again, which is pinned. |
| `spares_are_limited_and_expire` | 3cff73f6 | Four times the limit for 1 s, and then the old one. | Laxer, and sound. Both bounds are exact. It allows 192 MiB more for a moment. |
| The cost search | 61636d21 | A new summit is priced twice, and the second price counts. | Laxer, and sound for tables that are built once. It no longer sees what a first use costs. |
| `crashes-lose-captured-frames overflow` | 61636d21 | Its sender stays on one core. | Its workload changed after it failed, on a cause that was not reproduced. Sound: that only makes the overflow surer, and the verdict is the same. |
| `a_crowded_keeper_gives_up_…` and `each_relapse_…`, which are new | 11a6e322, 8483541a | The leads may return in 45 s, not 25. After the scene failed, it left vaults out. | The wait is sound, since the first rest went from 15 to 60 s. **Narrower on vaults**, which could have had a limit of their own. |
| `late_reports_give_the_same_tallies`, which is new | 64f8d308 | After a seed failed, it compares windows by their order, and not by their first firing. | Laxer, and sound. Counts and last times must be equal, and incidents use the first only to tell windows apart. |
| `Archived`, which is new | faa08fd9 | After a seed failed, it expects no record that is due just at the last horizon. | Laxer, and sound: the cluster has not reached that instant. |
| `quiet-tap-sheds-on-time.py` | a95ea9fc | Its worker runs at nice 17, not 10. | Its workload changed after it failed, and is harsher. Sound: the cluster no longer fell behind, so it could not judge. `unrelieved` excuses missing alerts beyond 9 s of lag, which is now likelier. |
| `flow_records_have_the_counts_that_tshark_finds`, which is new | 1d5fdd1e | After it failed, it leaves out two captures and one frame of a third. | **Narrower than it needs.** Each of the two differs by one frame, which could have been left out alone. |
| The simulator's seeds from 2,000,000,000 on | 123e36b7 | They keep a history, so they are other runs. | No test pins one. The failing seeds that the journal names replay only on the commits that they were found on. |

### As strict, or stricter
| Check | Commit | Verdict |
|---|---|---|
| `a_burst_of_new_flows_that_the_cluster_makes_up_…`, and the two `known_issue_an_overload_…` | a38ac9b0 | Stricter. They are back as in 0.6.0, which ends two laxer rows above. `nor_does_one_in_few_flows` keeps the cases of 2 s and adds longer ones. |
| `a_large_cluster_soon_grants_…` | a38ac9b0 | Stricter: the flood must also be whole. |
| `full-disk-stops-an-upgrade.py`, now in `fixed.txt` | d87bfa32 | Stricter. It is the only move between the lists, and `quiet` was its narrower form. |
| `lanes_that_double_…`, now `threads_that_come_and_go_…` | 60d49555, 515d9ce5 | Stricter but for routes: up to 16 threads, hashes, counts, the clock and gauges. |
| The digests of all lengths, `round_trip`, `sliced`, `damaged_state_…` | 60d49555, 405f1359, e28662ee, 016b619c | Stricter. Each compares one more way or result. |
| `whatever_a_client_pads_…`, `in_any_flow_it_costs_…` | e41ea011 | Stricter, by seven seeds. |
| `testing/budget` | 11cc4fd1 | Stricter, by 22 to 33% for `detect`. |
| `pieces_of_two_images_…` | dd0af9c4 | As strict, with real checksums. |
| `batches_of_planned_code_…`, `labels_and_runs_…` | 016b619c, 995461f6 | Stricter: with and without machine code, and longer names. |
| `an_update_that_is_skipped_…` | 9c75f948, e3f0eaa2 | As strict. It passes over the new empty updates to damage the same one. |
| The sightings' `it_agrees_with_a_map_…` | ca99cde5 | As strict on answers. Its names are spread further, to suit the new hash. |
| `junk_over_real_zeros_…` | 5852292c | As strict: the same cases and assertion. |
| `is_report` in the rules' tests | 235079eb | As strict. It leaves out the same reports, in their new place. |
| `tables_begin_one_after_another_…` | 995461f6 | As strict, on the new thresholds. |
| `protocols_have_names_…`; the browser's `with the history off` | cd718a14, c7f6dc35 | Moved, with the same bodies. |
| Tests of the alert log, tallies, stamps, blind spots, steps, framing, stragglers, bands, the watchdog, the pool and admission | | As strict. They follow new signatures, roles and fields. |
| `testing/day`, `lib/base.py`, the simulator's checkers and `.ci` | f94325db, d200ce90, 123e36b7 | As strict, or wider. The day's defaults are the same, but it samples a slow status less often. |

### Promises
| Promise | Verdict |
|---|---|
| Padding amid a binary message, now a limit | Agreed for what is left, where both clients send the same frames. The row named fewer places than [were found](padding.md#a-bare-ack-amid-a-message), and now has all. |
| The search for tunnels with one inner flow | Ended, for a new false alert: an overlay that floods unicast to 150 ends. Only the page on input says so. |
| An alert missing at the input's end | Traced. Its scene was not seen to fail without the fix. |
| Tallies | **Weaker.** They wait for up to 10 s of packet time, which can stand still. See below. |

### New code
| Part | Found |
|---|---|
| Frames beside TLS (77ec2e74) | Nothing. Each frame has a key from the kernel that travels in TLS with its length. Pieces are numbered by their nonces, and no frame is handed on before its last tag holds. |
| `Body::Tail` (d87bfa32) | Nothing. Only a settled member adopts, only of terms up to its own, and only if its log ends higher. A commit counts it only once its log ends in that term, so a higher end still has that entry. The models of rejoining do not cover it. |
| The lazy spool (d5a38838) | It asks whether a holder was started, and not whether it lives. So a crash that also kills the holder now loses a batch that the journal has not taken, for 0.1 s after it would have been written. This was not run. |
| Who may read the history | Nothing. The archiver checks the role, the gate and the router share one prefix, and the folder is private. |
| Tallies every 10 s (58e335e1) | Short where time stops with no flush. |

The trial had 4,000 scanners that send 260 probes each in 26 s. Each case ran once, and the reference has 1,044,000 attempts.

| Case | 7f6c639f | a6c39c89 |
|---|---|---|
| A file with `--wait`; a damaged pipe with `--wait`; a killed pipe that is sealed | Exact | |
| A paced file, while three keepers and two worker nodes are killed | Exact | |
| A cut file without `--wait`, whose last second waits | 1,003,998 | 1,003,998 |
| A file with `--more --wait` | **885,499** | 1,003,999 |
| A pipe that breaks off after a pause, without `--wait` | **885,499** | 1,003,999 |

A flush goes only with a round. A source that waits for more is not sealed, and one that breaks off does not move the horizon, so no round follows.
7f6f52be is meant to mend the file's case, and adds `tallies-are-short-between-files.py`. The trial was not run on it. No check changed from a95ea9fc to 1f5f0954.


## A fourth reading, from 9f7cb68f to 940bbfd3
A model that wrote none of the changes judged them by their diffs. Nothing was compiled. No line left `fixed.txt`, and no budget or sample of a release changed.

### Laxer
| Check | Commit | What changed | Verdict |
|---|---|---|---|
| `known_issue_an_overload_costs_alerts`, `…_changes_subjects_that_hold_a_number` | 7e921c23 | After both failed on a redraw, the first leaves out the random rules `r0` and `r1`, and the second `r0`. | **Laxer.** Their failure was a subject that the wires do not give, which is what they were to rule out. Its cause was deduced and not shown. Any false subject of those rules now passes, and not only one with swapped roles. The check with the receipt cannot see that, since its reference lacks the same frames. The page of limits states the swap, but no test pins it, and it [reaches a built-in rule](#trials). A test as strict would excuse only the ends of flows whose first frame was refused. |
| `a_second_tap_changes_no_event`, `nor_does_one_behind_a_firewall` | c2e2226c | They leave out the new `try_repeated` and `service_datagram`. | As strict on every earlier event. **Laxer on what they stood for,** that only `packet` counts copies: two built-in rules now do, and [fire at half their threshold](#trials). No test pins that. |

### Laxer, and sound
| Check | Commit | What changed | Why it is sound |
|---|---|---|---|
| The tap drill's `starved` | 029b63cb | After it failed, the healthy tap got its usual ring for 1 MiB, and the paused one 16 MiB on a socket. | The judges are the same: the paused tap must lose and count frames, and the other none. Nothing now shows that 1 MiB keeps up, which the manual does not promise. It is a change of workload after a failure. |
| `a_node_that_keeps_its_pace_…` | eb9d43d4 | A pace of 0.4 for 0.5, shares to two digits, and a node that is 60 s behind | It expects the same product of pace and share, and has two more cases. |
| `a_peer_of_the_first_release_…`, now `a_peer_with_another_protocol_…` | 07ec2d78 | The status need not name a peer of 0.1.0. | That code is gone on purpose. The refusal is still required, in one more case. |
| `it_finds_just_what_its_list_finds`, now `a_list_finds_each_edge_…` | a391b23a | It lost its names and its two addresses of IPv6. | The bitmaps are now inside the list, whose own tests search for those. On IPv4 it is stricter, with an oracle of its own. |
| `writer-outruns-its-link-down.py` | b95888ed | After it twice could not judge, it runs while no other test changes links. | Its workload and limits are the same. |
| `a_peer_s_users_cost_…`, which is new | 674e3302 | Only `beacon` runs, and each user also makes a contact. | That rule's count now begins there. |

### As strict, or stricter
| Check | Commit | Verdict |
|---|---|---|
| `a_flood_makes_no_backlog_…` | 25529202 | Stricter. The least grant is half again, with the shorter wait, which ends a laxer row above. |
| The simulator's `Archived` | 68fa1d73, c4620dea | Stricter: the count of records given up is exact unless a gap is `unmeasured`, and each file has an end. |
| `tables_begin_…`, now `owners_begin_…` | 14283b58 | Stricter: exact on the new thresholds, and on the way down. |
| `tallies-are-short-…`, `crashes-lose-captured-frames`, `provisional.test.mjs`, the update's round trip, the page of flags, `.ci/lint`, the fuzzer's seeds | | Stricter: the old cases, and more. |
| The other nine tests of `stragglers.rs`, `quarantine.rs` and `laggards.rs` | eb9d43d4 | As strict: the same cases and numbers. Those of standing still have no paced source. With one, a new test pins the longer wait in a backlog. |
| The simulator's watchdog | eb9d43d4 | As strict, or harsher: it looks all the time, and sees 0.03 cores. |
| `quiet-tap-sheds-on-time.py`, `ours.test.mjs` | be9f4def, f39ca6e0 | As strict. One passes over a thread that has ended, and the other picks another host for a condition of its set-up. |
| The protocols' `needs`, `every_built_in_rule_is_planted_…` | aa4772f0, 450d2a7a | As strict. They leave out only new events and rules, which have their own tests. |
| The archive's sample | aa4772f0 | As strict. It was made again with one more column, and no release wrote the old one. |
| The drill's faults and checker, the simulator's seeds | f1e47645, aa4772f0 | As strict. A drill with no history draws what it drew. Three in 100 seeds from 2,000,000,000 on are other runs. |
| `round_trip`, the flows' harness, `listed.rs`, `verify`, `replay.c`, and the tests that take units from the model | | As strict. They follow new signatures, or have more input. |

Two failures were left as they are. A test of `seine drill --history` with real processes failed once in 20 runs under load, and was not added, so CI runs no such drill.
`checkpoints_of_many_pieces_…` failed on one of 17 draws of the simulator, and was [traced later](#a-fifth-reading-of-bb614b0d).

### Promises that are weaker
| Promise | Now |
|---|---|
| A packet that two taps see counts once. | Not in `flood_source` and `amplifier` |
| An overload changes a subject only by a number, or by the lack of a packet. | Also by a flow's roles |
| A slow tap costs no other tap a frame. | Unless the workers have no time to spare |
| A flood that is refused in part may keep the workers 60% busy, and returns once it fits. | It gets a fixed sample, and returns once it would fit twice. Its least share has doubled. |
| A node that stands still loses its shards after 4 s. | After up to 10 s amid a backlog |
| The history costs a fifth to a quarter more CPU, and 24 bytes a record on a carrier's mix. | Up to 31%, and 29.3 bytes |
| Each release adds samples of its data. | The next change of format does, so format 8 has none. |

### Trials
Each ran once, in `seine detect --network ours=100.64.0.0/10` of 12c56015, on made captures of UDP between high ports. The blind spot was written into a receipt, and no cluster was overloaded.

| Capture | `flood_source` |
|---|---|
| One request, and then our host's stream of 2,000 packets a second for 60 s | Nothing |
| The same without its first 0.1 s | **Names our host** after 6 s, and in each window from then on |
| The same, with a blind spot of all groups over that time | **Names it** after 11 s. Events are withheld only for `linger`, and the stream lasts longer. |
| 600 unanswered packets a second, each with its own IP ID, on one tap | Nothing |
| The same on two taps, 1 ms apart | **Names the sender** |

Both are now [known issues](../docs/known-issues.md).

## A fifth reading, of bb614b0d
That commit followed three failures of CI. A model that wrote none of it judged it by its diff. Nothing was compiled. Counts and traces are the author's, but for the trial below.

| Check | Why it failed | What changed | Verdict |
|---|---|---|---|
| `the_saved_disks_of_format_5_…` | `Command::LastRound` moved an old cluster's horizon by 1 ns. | Only the product, which has `may_hold_tallies`. | **As strict:** the test is the same. |
| `checkpoints_of_many_pieces_…` | It failed on about 1 draw in 17. In the traced one the storm ended at 22.5 s, the cluster had caught up at 26.1 s, a blackout followed, and it caught up again at 30.9 s. The trim reached the final horizon within 0.5 s of that. | The period of 2 s counts from catching up, and not from the storm's end. The trim must also reach the final horizon, in three periods. It passes 40 of 40 draws. | **Laxer, and sound.** Its timing changed after it failed, so it is not the replacement as strict that a wrong test needs. |
| `keeper-that-moved-back-vouches-for-an-old-disk.py full` | It hung in 15 of 393 runs. It killed k3 before the moved k2 had heard it in one group, and k2 then [rightly waits](../crates/replica/README.md#the-rejoin-rule). | It waits for k2 to catch up, as the plain case does. Its first half passed 220 of 220 runs. | **As strict** in what passes, but on 0.6.0 it now fails without naming the loss. |

**The flag.** Any step of the horizon under the new program sets it, and snapshots keep it. No case was found for a new cluster or a drained upgrade.
One is left by the code, and was not run. An upgrade with no drain leaves rounds that the old program had not finished, and the new one holds their tallies back while a source is open.
If that source is then sealed with no step of the horizon, no last round follows, where one did before. Such an upgrade may already lose verdicts, and the status names it. The tallies come once time moves.

**The checkpoints.** The first deadline is that of 299dc49f, which 5062561f undid as laxer. It is up to 2 s later on every draw, also on the three in four that have no last blackout.
The new assertion asks for more trim but later, so it does not make up for that. It is sound, since the old check could ask for a checkpoint at the instant of catching up, and the check of answers is the same.
A closer test would keep the old deadline where no blackout follows. Only one draw was traced, and 40 fresh draws would all pass by chance about once in 11 tries at the old rate.

**The keeper.** The wait drops only an order in which the script never reached its verdict. On 0.6.0 the author's two runs of the final form failed under load at `ingest(4)`, after the old disk had answered without k1.
A trial ran each form four times on fa3be70e, on a busy machine. In all eight the answer without k1 lacked the saved alert, so both forms provoke the bug.

| Form | Reported the lost alert | Stood at `ingest(4)` |
|---|---|---|
| Before | 3 | 1 |
| Now | 0 | 4, of which one failed by itself with code 2 and three were stopped after 60 s |

So a return of the bug would look like a broken set-up. The script should judge the answer without k1 before it ingests again.
