# Checks that changed after 0.7.0
A check that is changed must stay as strict. One exception was decided: a test that asks for 1 s at a flood's onset keeps its limits, and may be expected to fail if it fails on that alone.
The verdicts are model-labelled: a language model that wrote none of these changes judged each by its diff, from a2156509 to 749abc1c. Nothing was built or run, and later mends are not judged here.
[The changes before](changed-checks-after-0.6.0.md) have their own file.

## Not as strict
| Check | Before | After | Verdict | Reason |
|---|---|---|---|---|
| `no_alert_waits_for_a_flood_on_one_host` and seven `nor_for_…` | On three seeds, alerts within 1 s and over half of the flood refused | `known_issue_alerts_wait_at_the_onset_of::*`, with the same load and limits, expected to fail | **Laxer** | The panic comes before the check of the refused share, and ends the run at the first seed that is late. So nothing shows that they fail on the 1 s alone. New scenes have the same floods for 34 s, but ask for a quarter refused, and 8 s. |
| `the_backlog_of_a_tap_that_was_cut_off_costs_only_its_flood` | Passed | `known_issue_a_tap_that_is_cut_off_…`, with the same limits, expected to fail | **Laxer** | It panics 29 s after the onset. The later seconds, the 14 s and the check that only the flood is refused no longer run. No sibling has a cut. |
| `each_initial_and_each_flow_has_a_bounded_price` | The most shipped of a datagram is 271 bytes, and a flow holds under 2,400 | At most 271 or the whole datagram, and under 66,000 | **Laxer** | The old bounds hid names, and 66,000 is what four hellos of 16 KiB need. But shipping the whole flood would pass, and the longest name's 271 bytes are no longer pinned. Mended since, and not judged again: it pins the 271, that all 600 of that flood go whole and leave under 10,000, and that none of 600 with less text does. |
| Ten tests of control's budget, and that of `fair_share` | A model of the grant against slow keepers | Deleted with their code | **Laxer** | New scenes cover bursts, stalls and many taps, but with the workers as the limit. None has a flood against busy keepers, or the burst of 150,000 flows. |
| `history/drill.py`, which is new itself | Each captured connection is stored | Unless at least as many frames are counted as refused or dropped | **Laxer** | A counted loss is no fault of the history, but the count is tied to no tap or time, so it can excuse another loss. The connection must still lie in a gap. With no count it is as before. |
| `flooded_through` | The flood's taken work is within the grant | Under 1,000 a second | Laxer but sound | There is no grant. The limits on accepted frames and on delay are unchanged. |
| `a_refusal_whose_request_was_lost_…` | In a blind spot a refusal with a user counts, and so does any 11 s after it | Neither counts if its flow began in the spot, even 191 s after it. One of a later flow does. | Laxer but sound | The old answer named honest clients. It asks for more against false alerts, and less against missed guesses. |
| Two tests of tunnels in `proofs.rs` | A stranger's two-way tunnel proves | Only one between named ends does | Laxer but sound | The old rows pinned the bug, and have named twins. But a stranger's rows now fail for want of a name alone. No row has a named tunnel one way and none the other, or a mirrored one-way one. |
| `a_ring_holds_through_a_crash_only_while_its_holder_lives` | The ring holds, and then notices its holder's end | `a_holder_that_ends_is_replaced` | Laxer but sound | The call is gone with its only use. Scripts and drills check that the ring holds. |

## At least as strict
| Check | Before | After | Verdict | Reason |
|---|---|---|---|---|
| Flow's `unthinned`, in `thinning.rs` and `omissions.rs` | Whole payloads on other ports | The oracle, on the same ports | Stricter | Seeds, counts and shares are the same, and `Talk::run` keeps its comparison. The 14 seeds that are expected to fail were never in the test. |
| Three tests of requests that pass for ciphertext | An anomaly | The verdict for uploads, and the anomaly for downloads | Stricter | Still exact |
| `copies::check` | Left out three kinds of event | Leaves out one | Stricter | |
| The tap drill, and the fuzz target `protocols` | Compared with the reference | Compared with the oracle. The drill keeps the reference for pipes and old releases, and the target has both. | Stricter | What thinning hides now shows. |
| `loss-between-mirrors-has-no-count.py deleted` | 30 frames counted as missed at once, expected to fail | All 60 accepted within 15 s | Stricter | Nothing may be lost. |
| The harness of records, the test of a bucket, two tests of networks and databases, the releases' samples, two scripts of upgrades | | More assertions or cases | Stricter | The old ones stay. |
| Two tests in `forged.rs` | An unasked refusal is proved | It is spoofable | As strict | Still exact. The old answer was the bug. |
| The browser's test of an incident's evidence, and the evidence's text | All of the scanner's flows | Those to port 22, and no call back | As strict | Still exact. The old answers were bugs. |
| `an_asker_that_stands_still_…` | Also that the newest file comes first | That line is gone | As strict | A new test compares the first and the newest with a pass over all records. |
| Tests of later formats and of the archive's log, and the fuzz seed of spools | Formats 2 and 9, all keys, format 1 | Formats 3 and 10, the entries, the first format that reads it | As strict | The formats have moved on. |
| `our_honest_hosts_are_named_by_rules_that_excuse_nothing` | | One excuse renamed, one more removed | As strict | The same hosts must be named. |
| The protocols' harness | | Leaves out `mail_begun` | As strict | The event is new, and is tested through its rule. |
| Two tests of floods in admission, the scenes of drains and crashes, the simulated ring and shelf, `few-hidden-frames-…` | | New names and signatures, or moved code | As strict | Loads, limits and assertions are the same. |
| 125 scripts and rigs copied from the bugs' finders | | Formatted and linted | As strict | Apart from imports and docstrings, 111 have the same syntax tree, and 14 differ only in style. All 137 of the finders' cases are listed. |
| `takeover-amid-repeats-and-scans-loses.py`, a port | No frame uncounted and no scan missed, with scans of 25 | Every frame accepted and the alerts equal, with scans of 30, and run alone | Stricter | The kills are as many and as far apart. |

No line left `testing/bugs/fixed.txt`. `testing/budget` and the simulator's checkers are unchanged. The new entries of `needs.toml` match only new scripts.

## Mended since
These mends were not judged again.

- The scenes on a flood's onset now check all else on every seed, and the 1 s last. Nine fail on that alone. Of the flood of 3,000 frames a second nothing is refused any more, since the workers make it up, so that scene asks for no refusal where it asked for over half.

## From 4c152b40 to 3b77f242
These verdicts are model-labelled too, by a model that wrote none of the changes. It read the diff, and ran only the first three budgets.

| Check | Before | After | Verdict | Reason |
|---|---|---|---|---|
| `detect`'s budgets of `campus`, `today` and `attacks` | 1,786, 3,179 and 7,201 | 1,934, 3,366 and 7,560 | **Laxer** | They rose by 5 to 8%, and the commit gives no reason. The cost had risen earlier: 4c152b40 counts 1,928, 3,363 and 7,531. The present counts of 1,942, 3,374 and 7,588 pass the old budgets. |
| Ingress's budgets of the same | 1,420, 1,531 and 1,978 | 1,511, 1,590 and 2,051 | **Laxer** | They rose by 4 to 6%, with no reason given. The present counts of 1,426, 1,522 and 1,981 are at the old budgets, so the gain is not kept. |
| The day's delays from 80% of its length, for 44 s | 1 s | 14 s | **Laxer** if no machine is slowed | It is sound for the new fault. But the judge grants it by the clock, and no record shows that a machine was slowed. On several machines that takes `--slow` by hand. The other faults must be in the record. |
| The day's alerts that were not planted | None may come | `listed_contact` may, if its subject has an entry of the feed | Laxer but sound | The day had no feed. Any other subject still fails. Without `--reference`, nothing checks that these contacts are true or complete. |
| The simulator's times away, in `check/silence.rs` | | Also the start of a gap in which an ingress began while no capture ran | Laxer but sound | It goes by the run's own record of captures, as the checker of counts does, and adds one instant. No pinned seed shows the case. |
| The rest of the day's judge | | Counts the history's records, and holds the archiver's memory to 5% | Stricter | The other limits are the same. |
| Budgets of `all-on` and `real`, and the lint's types | | Two more traces, and all of `testing/roofline` | Stricter | The margins are the same. |
| `bursts_of_any_length_write_the_same_batches` | Seven cases twice | Nine twice | Stricter | The old cases have other seeds in their second turn. |
| Flow's `load`, the harness of records, and `count_behind` | | One more assertion each | Stricter | That of the texts' bytes follows their new measure. |
| `every_width_finds_what_a_plain_search_does` | All line ends | All, with the sifting turned off, and also the first and the last | As strict | It has longer inputs too. A new test compares the picks with and without sifting. |
| `dealing_by_time_is_a_stable_sort_…` | In the store | In the model, with its code | As strict | The draws and their number are the same. |
| `records_come_back_as_they_were_packed`, a test of plans, and the simulator's overloads | | New calls, and a cost for flows that is 0 in old scenes | As strict | Loads, limits and assertions are the same. |

No test was removed, and nothing in `testing/bugs` changed.

Afterwards the budgets were renewed in f28de793, which gives the reason. Those of ingress are within 2% of the old ones again. Those of `detect` stay 6 to 9% higher, and so laxer: that is what the fixes since 0.7.0 cost.
The day's judge now fails unless an ingress machine and a worker machine have recorded that they were slowed.
