# What became of the known issues of 0.5.0
Its README had 71 rows, and later trials found more. Each is **fixed**, a **limit** ([two cases look the same](../docs/limits.md)), or **open**.
Somebody who wrote none of the fixes checked that each test is in the tree and in the right list, but did not run it without its fix.
"Tried" means after 0.5.0. [Earlier attempts](bugs/README.md) have their own files.

Of the 71 rows, 32 are fixed, 21 are limits or leave only one, 15 are open in part, and 3 are open. Of those 18, four still have a fix to try, all for late alerts or memory: 55, 58, 67 and 70.
Row 57 is not traced. Of the 18 finds, 13 are fixed, three have a fix to try, one is row 53, and one is not traced. The README also lists what the fixes broke or uncovered.

| Row | Issue | State | Test of the fix | What is left |
|---|---|---|---|---|
| 1 | Empty founders found a second cluster | fixed; limit | `restores/empty-founders-* unused`, `rebuilt_founders_…` | The first source comes from a folder that [recalls no later keeper](what-a-keeper-can-know.md#a-tentative-founding) either. |
| 2 | A dead tap holds all alerts; so does a live one after an upgrade | fixed; limit | `a_dead_tap_with_no_standby_…`, `upgrades/tap-waits-if-*` | Saved alerts wait. |
| 3 | A dead standby or writer holds all alerts | fixed; limit | `a_standby_that_was_stopped_in_an_outage_…`, `a_standby_that_restarted_in_an_outage_…` | Saved alerts wait for another machine. |
| 4 | A successor fails as the old ingress ends | fixed | `delay/successor-that-fails-as-*` | |
| 5 | A seal leaves the source open | fixed | `files/seal-says-sealed-*` | The case of a takeover has no test. |
| 6 | A restart beside a dead keeper | fixed; limit | `delay/restart-beside-*` | A reboot waits. |
| 7 | A removed founder misleads an empty keeper | fixed | `an_empty_keeper_that_a_removed_founder_…`, `restores/removed-founder-* reboot` | That keeper stays in doubt, and is named. |
| 8 | The forwarder repeats a write, or loses lines | fixed; limit | `a_slow_copytruncate_…`, `a_read_that_sets_no_…`, `without_its_state_it_knows_…` | It repeats where no trace is left. |
| 9 | A torn last block | fixed; open (tried) | `keepers/torn-last-block-* copy`, `keepers/power-fails-*` | Where syncs take over 25 ms, a torn append whose copy was finished waits, as in 0.5.0. Two such syncs in a row [made alerts late](bugs/slow-syncs-count-twice.md). |
| 10 | `seine up` revives old data | fixed | `keepers/up-revives-* dead old` | |
| 11 | Later keepers undo a restore | fixed; limit | `a_restored_cluster_has_…` | `seine restore` makes another cluster. Copied folders are the limit. |
| 12 | A tap joins late, or is heard late | fixed; limit | `a_tap_whose_first_word_…`, `taps/distant-tap-*` | One that joins over 2 s late is the limit. |
| 13 | Whole frames fill a quarter of a spool | fixed; open (tried) | `a_wrong_guess_loses_no_frame_…` | A default spool lends a quarter. Lending all filled a shared disk. |
| 14 | A start on a hung spool | fixed; limit | `delay/hung-spool-* beside`, `taps/restart-on-a-hung-*` | The exit, and frames on that disk, wait for it. |
| 15 | An ingress is given up by a timer | fixed | `a_stop_gives_up_no_…`, `taps/stopped-standby-variants.py reset` | |
| 16 | A young standby ousts a writer | fixed | `a_new_standby_is_stopped_…` | |
| 17 | A link that is down passes a standby | fixed | `a_link_that_flaps_…`, `both_links_flap_in_turn_…`, `the_writer_is_stopped_after_such_a_flap`, `taps/writer-outruns-*` | |
| 18 | New rules spoil a cut-off ingress's frames | fixed | `a_rule_comes_to_read_more_…` | As far as row 13 allows. |
| 19 | A restore of wider rules | fixed; open (tried) | `restores/restore-of-wider-*` | The outage's first second. To keep all frames whole until they are accepted [takes half as much CPU again at ingress, or more](bugs/restore-of-wider-rules.md#whole-until-accepted). |
| 20 | Wild stamps close together | limit | | |
| 21 | Twins at a rotation | limit | | |
| 22 | A takeover's gap is in no count | limit | | |
| 23 | A folder given as `.` | fixed | `files/folder-given-*` | |
| 24 | Fresh seeds fail | fixed | `a_tally_is_held_…`, `small_pieces_and_a_slightly_…` | [One seed](bugs/failing-seeds-of-0.5.0.md) was redrawn before it was traced. [Others fail now](bugs/failing-seeds-of-0.6.0.md). |
| 25 | A second tap's file | limit | | |
| 26 | A forged flood fills the memory | fixed | `overload/forged-syns-*`, `so_does_one_that_is_already_in_a_spool`, `memory_that_no_flood_has_filled_…` | |
| 27 | Attacks are missed while frames are lost | fixed; limit; open (tried) | `so_does_a_crash_just_after_a_cut_…` | [The open chunk](bugs/j33-crash-at-the-start-of-an-outage.md#each-chunk-at-once), of up to 0.32 s. For a starved worker, see row 53. |
| 28 | A tunnel's fragments on two taps | fixed; open (tried) | `verdicts/split-tunnel-*`, `a_split_tunnel_is_read_…` | The bytes of the later fragments. [A join across shards](split-tunnels.md) read them, but took 49 times the journal for such a tunnel, and 67 times for a flood of large fragments. |
| 29 | Slow clocks after every ingress has restarted | fixed | `keepers_that_return_with_slow_clocks_…` | |
| 30 | Three wrong clocks | fixed; limit; open (tried) | `the_leader_reboots_beside_a_clock_…`, `taps_catch_up_with_clocks_…` | The boot is the limit. [A leap of over a minute](late-taps-and-leaps.md#clocks-that-leap-forward). |
| 31 | A stalled processor, and a loop just begun | fixed; open (tried) | `a_loop_that_has_just_begun_…`, `a_frame_that_one_capture_…` | [A stall of over 0.2 s](late-taps-and-leaps.md#takeovers). |
| 32 | A busy card hides a few drops | limit | | |
| 33 | A client that pipelines | fixed; limit | `a_client_that_never_waits_…`, `a_client_that_is_met_in_…`, `a_second_gap_…`, `a_success_after_a_gap_takes_…` | One that shows no sign of it, and a success between two gaps. |
| 34 | Redis's verdicts shift | fixed; limit; open (tried) | `logins/redis-pipelined-*`, `logins/redis-replies-*`, `no_first_request_hides_…` | A refusal's user after a gap is the limit. [Off its port](replies-after-a-gap.md#redis-behind-another-request), a plain line hides guesses. |
| 35 | `-i any` misses a link that is down; answers are lost with no sign | fixed; limit | `taps/any-misses-*` | |
| 36 | `domain_flood` on slow or lossy domains | fixed; limit | `nor_do_the_last_losses_…`, `many_slow_answers_…` | A burst that ends over 1 s before its first answer. |
| 37 | Different starts at two taps | fixed; open (tried) | `a_hello_from_client_port_443_…`, `the_longest_hello_…`, `a_start_that_is_held_…` | Forged starts. [The only cure](false-starts.md) takes 3.5 times the journal. |
| 38 | A guesser hides behind a RST, junk or SIP requests | fixed | `a_forged_reset_hides_no_…`, `junk_with_the_real_sum_…`, `logins/sip-guesser-* silent` | |
| 39 | An ignored SYN | fixed | `logins/forged-syn-before-*`, `verdicts/one-byte-beyond-* synack` | |
| 40 | A pattern misses a stream | fixed; limit | `verdicts/one-byte-beyond-*`, `verdicts/idle-session-*`, `half_a_handshake_…` | Half a handshake that is seen one way. |
| 41 | Bytes held at the input's end | fixed | `verdicts/held-bytes-*`, `bytes_that_wait_behind_a_hole_…` | |
| 42 | A binary value in Redis | fixed | `a_binary_value_after_a_refusal_…` | |
| 43 | Reused ports | fixed | `logins/reused-ports-*`, `logins/forged-fin-before-* rst`, `a_connection_that_takes_ports_…` | |
| 44 | A link that is down hides scans | limit | | |
| 45 | Logins behind many others; commands under TLS | fixed; limit | `so_does_one_for_which_the_queue_…`, `other_commands_hide_no_…` | Refusals that are not delayed, or not repeated. |
| 46 | Over 900 amounts | open (tried) | | [An exact sum](bugs/n37-amounts-fade-off-time.md) grows with a key's events. |
| 47 | SSH miscounts; a lone miss | fixed; limit; open (tried) | `real_clients_and_servers_…` | [The server's time](ssh-matrix.md#the-servers-time) mends 11 of 33, and not all the rest have a recorded twin. Keeping a lone miss [doubled a flood's memory](bugs/slow-scan-forgets-a-lone-miss.md). |
| 48 | An upgrade from 0.1.0 splits flows | limit | | [0.1.0 never stored what is needed](bugs/j35-what-0.1.0-never-stored.md). |
| 49 | A cut-off keeper ends a page | fixed | `delivery/cut-keeper-ends-*` | |
| 50 | A pattern's bytes spell UTF-8 | fixed | `verdicts/pattern-whose-bytes-*` | |
| 51 | An odd wider window | fixed | `a_window_that_is_widened_to_any_width_…` | |
| 52 | Warnings about mirrors and tunnels | fixed; limit | `a_tunnel_in_esp_or_tcp_…`, `the_warning_about_a_file_…` | |
| 53 | Late alerts at the onset of an overload | open (tried) | | [Refusing at the head](refusing-at-the-head.md#the-third-attempt) keeps the delay, but only by refusing frames that are now saved late. |
| 54 | Taps that start in turn | fixed | `sixteen_known_taps_…` | The seed of a pair that restarts together was redrawn. |
| 55 | A large central partition | fixed; open (not tried) | `keys_may_move_and_be_emptied_…` | [A table now grows by degrees](bugs/j42-j45-j49-n1-n28-last-rows.md). A save still pauses alerts: take images from a second engine. |
| 56 | Young standbys die in turn | fixed | `young_standbys_that_die_in_turn_…` | |
| 57 | A mirror that swaps frames | open (tried) | | It held in 13 more runs of 13, and is not traced. |
| 58 | A reread file, a late mirror, a quiet or slow pipe | limit; open (not tried) | | Let an earlier standby take over from a late mirror. |
| 59 | A ring sorted in several runs | fixed | `a_ring_that_was_sorted_as_it_grew_…` | |
| 60 | Slow clocks after 10 minutes | fixed | `slow_clocks_after_an_outage_…` | |
| 61 | A lost standby is not named | fixed | `a_standby_that_is_cut_off_is_a_problem` | |
| 62 | `keepers remove` on slow disks | fixed | `keepers/keepers-remove-waits-for-ever-*` | |
| 63 | A founder's replacement has another shape | fixed | `before_a_founding_…` | |
| 64 | A restart of a hung keeper | fixed | `keepers/restart-of-a-hung-*` | |
| 65 | `--shed` on small disks | fixed; open (tried) | `overload/shedding-run-with-more-*`, `files/killed-pipe-*`, `the_next_ingest_sends_…` | [A pipe has a spool](bugs/killed-pipe.md). Its open batch is lost, as in row 27. |
| 66 | Another cluster's credential | fixed | `access/damaged-renewal-is-* foreign` | Only once the node's own has been renewed. |
| 67 | Quick changes to large rules | fixed; open (not tried) | `a_long_list_in_the_rules_…`, `large_lists_wait_…` | [Lists](lists.md) end it for addresses and names, and a change now waits for room. Other large text still fills memory: versions could share it. |
| 68 | A dated export, and a hard link | fixed | `delivery/forward-takes-*`, `delivery/two-forwarders-* hard` | An export is told only by its mode. |
| 69 | 600,000 addresses in the rules | fixed | `delay/rule-change-stalls-on-a-long-*` | See row 67 for a list that the store must search. |
| 70 | Slow recovery; a flood from one /64 | fixed; open (not tried) | `a_flood_at_one_victim_…` | Recovery: a replica reads all its files before it serves. It could check them as it goes, but it votes and answers by the length of its log, which only that check tells. A flood at ever new servers was tried, and is open too. |
| 71 | A tiny credit, and an overfull batch | fixed | `a_tap_with_a_tiny_credit_…`, `a_burst_of_large_frames_…` | |
| Find | A link's blind spot lies in an earlier chunk | fixed | `a_link_that_falls_blinds_no_chunk_…` | |
| Find | The writer dies at the upgrade | fixed | `upgrades/writer-dies-at-the-upgrade-*` | Only from 0.5.0. |
| Find | A start in an outage drops frames | open (tried) | `whole_frames_are_given_up_…` | Six runs held, but the cause is not traced. |
| Find | Forged segments fill the journal | fixed; open (not tried) | `a_flood_with_no_start_in_view_…` | Varied text is shipped whole until it is refused. |
| Find | Seeds 4462771324 and 4462773498 | open (not tried) | | They pass, but were redrawn. |
| Find | Changes of large rules pass a keeper's memory limit | open (not tried) | | `overload/large-rule-text-*` is expected to fail. |
| Find | `forward --to` takes a URL for a file | fixed | `rsyslog_gets_…` | |
| Find | A search drops the port | fixed | `quoted_bracketed_…` | |
| Find | `scan_outbreak` accuses the last scanner | fixed | `scan_outbreak…` | |
| Find | `ignore_domains` as it is pasted | fixed | `an_ignored_domain_may_be_pasted_…` | |
| Find | `domain_flood` over 16 resolvers | fixed | `bots_gain_nothing_…` | |
| Find | TLS records stay in doubt | fixed | `a_stream_whose_segments_all_begin_…` | |
| Find | Six groups of faults in the console | fixed | `a_new_leader_does_not_call_…`, and the browser's tests | The contrast was not measured again. |
| Find | The simulator allows an overload 35 to 56 s | open (tried) | | Row 53. |
| Find | The test of floods tried only ciphertext | fixed | `a_flood_with_no_start_in_view_…` | |
| Find | A script passes without judging | fixed | `overload/quiet-tap-sheds-*` | |
| Find | Two recorders of load do not work | fixed | None | CI does not run them. |
| Find | CI runs none of the outside check | fixed | Three of its cases | |

## Limits that were refuted
| Claim | Why it stays a known issue |
|---|---|
| Unused folders on empty disks are a first start (1). | Only because a first start takes no command of its own. |
| A torn append looks like a confirmed one with a bad sector (9). | A second sync would part them. |
| A restore to come looks like none (19). | To keep frames whole until they are accepted is right in both cases. |
| A crash loses the second before it (27). | Those frames were captured, and their wait for the disk is a choice. |
| All 22 miscounted SSH connections have twins (47). | Only four pairs are recorded. |
| A late mirror looks like late traffic (58). | Not if a standby has the same frames sooner. |
| A pipe keeps no record (65). | The ingest had read those frames, and could spool them as a tap does. |
| Copies behind a NAT that changes ports and numbers look like two bots. | Copies share the server's IPv4 IDs and TCP timestamps, which no bot controls. [Fixed](seen-twice.md#a-nat-that-changes-ports-and-numbers), but for a server with neither. |

The other new limits were tried and stand. The weakest is half a handshake (40), whose twin needs an earlier connection on the same ports with the roles reversed.
