# K24: the record of the last second was too short, too exact, and in ingress alone
**Found by** the check of the [first fix](k24-frames-count-twice.md), which caused the first two rows.

| Script in `testing/bugs` | How it showed | Cause | Fix |
|---|---|---|---|
| `busy-rotation-*` | At 100 kpps, a scan that was written 0.25 s late, just after a rotation, was refused. | 16,384 digests covered 164 ms. | The record holds the whole second, up to 2^20 frames, in spans of 8 bytes a frame. A batch carries only the spans that the journal lacks. |
| `upgrade-misjudges-*` | After an upgrade from 0.4.0, early frames were refused, or repeats counted. | The ledger had no record, and reading the newest file again made it pass for whole. | The gap is kept for the earlier files too. The next file is searched for the source's last frame, which any overlap brings before a later one. Without it, its early frames count. |
| `copy-in-microseconds-*` | A capture in nanoseconds and its copy in plain pcap counted a second twice. | The proof of "new" was an exact stamp. | The record, and `--sort`, compare stamps in microseconds. |
| None: the simulator's seeds 201735 and 902954 | Equal frames of a flood, 400 ns apart, were refused just after a rotation. | The row above made all stamps of one microsecond equal. | Ten bits of a digest hold the nanoseconds. Stamps match if they are equal, or one is the other cut. |
| `detect-counts-overlap-*` | `detect` raised an alert that the cluster lacked. | Only ingress had the rule. | The record moved to `seine-capture`, and the reference uses it. |

A sample of the second, with a look ahead for the sampled frames, would be smaller. It was rejected, since a filtered copy would then count twice.

**Why it was missed.** The model test has files of under 30 frames, one format, and no upgrade.

**Cost.** Format 5: about 10 bytes for each frame of a source's last second, in its ledger and in the batch that ends its run or begins a file.
`detect` digests every byte of a file. With [files no longer mapped](j36-mapped-files.md), 867,250 frames took it 0.42, 0.40 and 0.59 s of CPU on a busy machine, against 0.45, 0.31 and 0.45 s.

**Not covered.** Early frames before the last 2^20, and those of the first pipe after an upgrade, are refused and counted though they may be new.
So is a frame whose twin in the file before is in the same microsecond, if either is stamped at its very start.
Those files are byte for byte what an overlap of one frame gives, or its copy in microseconds, and to count that twice raises false alerts in silence (`known_issue_a_twin_…`).

**Tests.** In `crates/seine/tests/cluster/overlap.rs`: `a_busy_links_late_frames_…`, `a_copy_in_microseconds_is_a_repeat` and `equal_frames_within_a_microsecond_…`.
