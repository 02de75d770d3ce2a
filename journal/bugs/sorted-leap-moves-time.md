# Under `--sort`, a leap that its capture came back from moved time
**Found by** the check of the fix for [wild runs](k4-wild-runs.md).

**How it showed.** A capture stamped 1 s, 2 s, a year, a year and 1 s, and 3 s was accepted whole with `--sort`, and every later file was refused. Plain reading refused the two.

**Cause.** Any two rising neighbours bore a jump out, whatever the reader had found beyond them.

**Fix.** They do not if their own capture has leapt to them, and the reader has seen it come back. Captures that `cat` joined in any order stay whole.

**Still open.** Close wild stamps that end an input are byte for byte a link that was quiet for that long. Those that begin a sorted capture are two captures that were merged
in the wrong order, which is what `--sort` is for. To refuse either would refuse sound input for good.

**Tests.** `sorting_does_not_believe_a_leap_…` and `known_issue_close_wild_stamps_…` in `crates/capture/tests/capture/stamps.rs`.
