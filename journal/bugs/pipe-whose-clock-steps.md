# A pipe whose clock stepped held all alerts, or was refused under a green status
**Found by** the check of the clients. After some good frames a remote sensor's clock went back an hour, or leapt. Beside a tap no alert came; alone, the status said "Keeping up". So it was in 0.4.0.

**Cause.** Control ended only a source that had accepted nothing since its start, and the status named only `late` frames.

**Fix.** The leader notes when a file or pipe refuses frames for their stamps and gets no further. That ends it after 13 s beside a tap, and shows as `source_late`. The test for its start is gone.
Counting such a pipe as idle would spare it, but a busy pipe is seldom seen empty.

**Left.** A source that has only some frames out of order is in the counts and in `SeineRefusingPackets`, and is no named problem: overlapping files look the same, and lose nothing.

**Tests.** `clients/pipe-whose-clock-*` and `files/pipe-that-is-refused-*`.

**The check of this fix** found that one stray frame on a quiet pipe was named, so the refusals must now last (`commands/one-stray-*`). A step back of under 13 s is refused only for that long. The pipe then runs
behind the taps as a late mirror does, and the status names it. That is open (`clients/pipe-whose-clock-steps-a-little-*`): its frames are sound, and time cannot pass them without losing them.
