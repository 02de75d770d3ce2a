# Eleven seeds that failed
**Problem.** fa3be70e failed on 11 of 6,000 fresh seeds, where 6cdc6deb had failed on 8 of 20,000. Any change redraws the seeds, so they were traced on that commit, with log lines that send no frame.

| Seeds, less 3,087,830,000 | Cause | Fix | Scene |
|---|---|---|---|
| 804, 954, 2420, 2527, 2868, 4483, 4522, 4553 | Each change of shift waited out the 500 ms pause between batches of routine checkpoints, with the node idle. While memory is full a tap goes only a second beyond the saved alerts, so a node with more than four shifts lost ground for as long as its state lasted. | A shift's checkpoints wait only after a failure, or for room on the disks. | `a_node_that_needs_many_shifts_keeps_up`: 10.1 to 11.2 s behind, and now 0.9 to 1.2 |
| 1892 | A deadlock. A shard larger than a shift was loaded only into an empty node, and a shard with no state was never sent to rest. | It is loaded beside empty shards. | `a_shard_that_is_larger_than_a_shift_…`: stood for good |
| 3852 | Control held back a step of the horizon that ended within a batch, in the hope of the batch's end. The taps had credit for one short batch each, and waited for that very step. They sent their spools at under half of real time. | Any source with a backlog gets its round at once, as a file at full speed did. | `taps_with_credit_for_one_short_batch_catch_up` |
| 1671 | The simulator's own fault. A run that was given the first file by mistake believed that the source had not been open, and ended it. The command asks the status. | The simulated run does not go by its file. | `a_run_that_is_given_the_first_file_by_mistake_…` |

With only the first fix switched on in fa3be70e, those eight seeds pass and the other two still fail. Each scene fails on fa3be70e.

**Wrong guess.** Nine of the statuses said that memory was full, so I first suspected the tap's one-second lead. That lead is right: it keeps frames in the spool that would otherwise be refused. The lap was slow, not the lead short.

**Cost.** A node in shifts now writes checkpoints as fast as it can change them. While a source has a backlog, the horizon may step every 20 ms.

## Fresh seeds after the redesigns
| Seed | Cause | What was done |
|---|---|---|
| 5100010154 | A writer counted an undated boot's 1,406 frames as missed, though its standby had sent them. It had looked for another machine's batches only at its first chunk. | It looks at each. `a_boot_that_cannot_be_dated_is_not_missed_…` |
| 5100040448 | A capture that began between two equal frames took the second for a late copy of the first. Its mark told a lag of 300 ms, and the takeover doubled a frame. | A lag beyond the usual jitter counts only if the capture watched all the time in which the true copy can lie. `a_young_capture_takes_no_twin_…` |
| 5100040552 | The checker's fault. The writer's ring had dropped two frames 17 ms before its mark, and the standby rightly brought them, once, after later ones. | The checker allows that order within 250 ms, for two interfaces with small rings. A frame that is taken twice still fails. The seed then fails `Vigilant`: the takeover lists drops that it cannot count at the mark, and withholds a miss there, though no frame near it was lost. That is open. |

Each of thirteen excuses of the checkers was switched off in these sweeps, to see which are still used. Most were added for one seed in many thousands, so a sweep of this size cannot show that they are needless, and none was taken out.

## The sweep of 9e6bf6eb
It was ended early, for want of cores. Of the 6,000 seeds from 5,200,000,000, two failed. A third did in the unfinished 500 after them. [They were traced later](proofs-at-the-seam.md#the-seeds).

| Seed | Checker | What is known |
|---|---|---|
| 5200000801 | `Whole` | The writer is killed 1.6 s after both captures began, on mirrors 300 ms apart. Young captures now tell no lag, so the takeover lists a gap of no length and no count. Every frame is accepted. The seed passed before the two changes that made young captures wary. |
| 5200005631 | `Vigilant` | An unanswered probe is withheld with no loss near it. The tap has a loop of frames, and its ingresses are stopped amid cuts. Not traced. |
| 5200006247 | `AppliedOnce` | A frame is taken twice or out of order at a doubtful takeover, whose settled frames have holes. It may be the dropped frames of 5100040552 again, but a doubled frame is not ruled out. |

## Logins that are dropped from the rules and added again
A run with real processes once lacked 6 of 8,734 alerts after two such changes within 5 s. The simulator did not show it on fa3be70e: not with 600 slow dialogues in six protocols, which `scenes/rules.rs` keeps,
nor in 52 runs of generated traffic with four or ten changes each. Three of those lacked an alert that I took for the reference ending its input, since it lay just after the last frame. Thinning has since lost its memory, which was
the suspect, but nothing shows that it was the cause.

Real processes did not show it either. fa3be70e and faf34aa5 each ran five generated traces full of guessers, with 3,200 to 9,100 alerts, while `rules apply` dropped the logins and added them again 3 to 12 times.
The pauses were from none to 4.5 s. The traces were paced and unpaced, cut and whole, and one turned off all rules but one. Every run had just the keys of `detect --receipt`.
`logins/logins-dropped-and-added-again-differ.py` keeps the first. It has never been seen to fail, so it guards the case and proves no fix.
