# K4: several wild stamps in a row moved time for good
**Found by** the check of the [first fix](k4-wild-stamps.md).

**How it showed.** In a file stamped 1 s, 2 s, a year, two years and 3 s, the third frame was accepted. All later frames and files were refused.

**Cause.** Only the next frame had a say on a jump, and it could be wild too.

**Fix.** The reader looks 4,096 frames beyond a first or jumping frame. If at least half of them come back, the jump is refused. Frames from before the source's time have no say,
and a few stale ones are outvoted, so a quiet link keeps its frames. A pipe is judged by what has come, so it waits no longer than before.
A directory's order passes over a file's first stamps if they are wild.

At an input's end, under `--sort` and on a slow pipe there is nothing to look at. There the size of the jump decides. A *leap* of over 30 days is not borne out by another leap,
and a cluster refuses one that ends after the present, whatever follows.

**Cost.** A capture whose clock was set a month into the future is refused from there on, with exit 3. A short capture that `cat` put before a longer and earlier one is refused in its stead, unless it is sorted.
The frames that are looked at are copied.

**Not covered.** Close wild stamps that lie in the past or less than 30 days ahead, if they end the input, are sorted or number over 2,048. No capture could be told from those.
A sorted capture that leaps and comes back could, and [now is](sorted-leap-moves-time.md).

**The check of this fix** found that the reader's clock was not the source's. It began anew in each run, so a known file's frames outvoted a shorter new one before it (`files/stale-frames-of-an-*`).
The reader is now told the source's time. And it stayed with a leap that the cluster had refused, so a pipe's next jump did not wait (`files/refused-leap-*`). It now goes back with the input.
To share one clock was rejected: while a cluster refuses all frames, each would be a jump to look beyond.

**Tests.** `overlap::frames_of_an_earlier_run_…`, `pipes::a_jump_still_waits_…`, `wild_stamps_in_a_row_…`, `a_leap_is_not_…` and `stale_frames_do_not_…` in `crates/capture/tests/capture/stamps.rs`, and `ingest::a_leap_beyond_the_present_…`.

**The next check** found two more, both mended. The wild start of a known file moved the reader's own clock, which then doubted no later jump (`files/known-wild-start-*`). And wild stamps at a file's second and third frames put it last in its folder (`files/wild-second-*`).

Stamps of 1970 at a file's start put it first, and the earlier files were refused. A folder's order now also leaves out stamps that lie a leap before the file's median (`files/past-stamps-*`).
That put a file last if most of its first stamps were far ahead, which was [fixed later](a-files-place-in-its-folder.md).
