# Zeros after a crash cost the sound files
**Found by** the script `readers/zeros-after-a-crash-cost-the-sound-files.py`. All 717 real frames were refused as `future`.

**Cause.** Each 16 zeros passed for an empty frame of 1970, and those outvoted the sound stamps.

**Fix.** Zeros are no frames, in pcap and pcapng. The file counts as cut there, and a directory goes on. A file of only zeros counts as cut at its start.

**Test.** `zeros_after_a_loss_of_power_are_a_cut_and_no_frames`
