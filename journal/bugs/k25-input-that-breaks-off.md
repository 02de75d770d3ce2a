# K25: input that broke off could not be resumed exactly
**Found by** the check of clients (`files/broken-pipe-*`).

**How it showed.** A pipe or a copy ended in the middle of a frame. The same command on the whole capture had a second of frames refused as `late`, and their alerts were missing.

**Cause.** The run ended its source, and after the last source's end time goes on for a second, so that timers fire.

**Fix.** Such a source ends with `Close::Cut`: it holds no other source back, but time stays at its last frame. `--wait` asks for all alerts, so it still ends the source, and so does `seine seal`.
To keep the source open was rejected: one cut file would stop every other source's alerts until an operator came.

The check of this fix found that an old cut file in a folder passed for such an end too. Only a fault after which no frame was read now does (`delay/cut-file-in-*`, `files/frameless-*`).

**Cost.** Format 5 has a new variant and a flag. Without `--wait`, the alerts of a cut file's last second wait for more input or a seal, and the command says so.

**Not covered.** If `--wait` or another source has taken time past the break, those frames are `late`. A pipe that breaks between two frames looks whole.

**Test.** `ingest::input_that_broke_off_resumes_exactly_or_is_ended_by_a_seal`.
