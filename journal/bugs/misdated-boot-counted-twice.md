Replaced: such a boot is no longer dated by its own clock. See [Never guess a boot](../never-guess-a-boot.md).

# Frames that a slow clock had dated were taken again from a standby
**Found by** seed 201593 on b1f51e90, where 319 frames were refused as `late` and counted again. A scenario made by hand then showed worse: with no other tap, 2,159 frames were accepted twice.

**Cause.** A boot that begins and ends within one outage is dated by its own clock ([J20](j19-keepers-clocks-and-taps.md)). If that is over 2.25 s slow, the standby holds the mark later than
a seam looks. It listed a gap, and sent the frames in between again. Seeds seldom get there, since both machines must be unheard from their start.

**Fix.** Such a mark says when the next boot began (`TapMark::latest`). The next writer looks for its last frames in all that it captured until then, and dates the mark by them
(`ingress/src/live/redating.rs`). The leap is listed as a gap. If the misdated frames are late and the source has another ingress, they are left to that one, whose clock may show them to be in time.

**Cost.** One field in the mark. That takeover reads the standby's spool once more. Beside a standby, late frames of such a boot are a gap with no count, also if its clock was right.

**Tried on paper.** To give up the standby's frames until the reboot needs no search, but loses them with a right clock too, whenever the seam cannot be proved.

**What remains.** The search needs the mark's last frame, and 12 different ones of the 16 up to it. So it fails amid equal frames, as [any takeover](j1-takeovers-amid-equal-frames.md) does, and if the standby had ended before.

**Tests.** `frames_that_a_slow_clock_has_misdated_are_not_taken_again_from_a_standby` and `late_frames_that_a_slow_clock_has_misdated_are_counted_once`.
