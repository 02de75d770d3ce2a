# The next file stranded the frames after a jump
**Found by** the tester of the way in. A file ended with a scan 11 h after its other frames, so `ingest` stopped there. The next file bore the jump out, and the scan's 30 frames were in no count. `detect` with the first run's receipt read them all the same, and exited with 1. 0.6.0 held.

**Cause.** The reader discarded them, and neither the journal nor the receipt knew that it had.

**Fix.** They are treated as a single doubted last frame already was. They are refused as `future`, which the receipt lists, and the journal keeps them. The next file accepts them if it goes on from there, and so does their own file with `--allow-jumps`. The refusal is then taken back. **Cost.** Up to 8 MiB in a source's ledger. A longer tail stays refused unless its own file is given again. A source's count of refused frames falls when they are taken back.

**Tests.** `taps/next-file-strands-*` and `taps/receipt-is-rejected-*`.

**What failed.** At first any next batch took the refusal back, so an empty file left those frames in no count. A later tester found that, and `taps/empty-file-uncounts-*` shows it.
