# Takeovers amid repeated frames lost frames and scans
**Found by** the tester of the way in. With a standby 0.3 s late, three kills of the writer lost 3 to 36 frames, and the gaps withheld 18 to 56 scans. 0.6.0 held.

**Cause.** 0.6.0 matched a sequence of hashes. The cut in time matches each frame by its time, so equal frames that lie closer than two mirrors agree could be taken one further. It gave those up, and listed a gap. The debug log showed `Doubtful` at four seams of six. The sums could not help, since their starts are as blurred.

**Fix.** A mark also has sums that begin with the frames of its sample which came only once. Where the times leave a doubt, or the edge has equal frames, the heir counts from its own copies of those. It takes two that are 50 ms apart, all must end at one place, and that must lie within 50 ms of the mark's last frame. Otherwise the gap stays. **Cost.** About ten more sums in each mark. If a mirror omits equal frames after the newest such frame, up to 50 ms of them, as many new ones are passed over with no gap.

**Tests.** `taps/takeover-amid-repeats-*` and `such_frames_are_counted_…`.

**What failed.** At first the count alone decided. A frame that one mirror had held up since before all anchors was then lost with no gap, which `frames_that_are_held_up_for_longer_…` showed. The other sums must not speak against the count.
Then only a paired tap's marks had anchors, and five of six takeovers by the restarted writer stayed in doubt: its standby had been alone, and made way before it had cut another chunk.
Then the count was asked only in a doubt, and one run of three doubled 3 frames with no gap. That was not traced in a log. A unit test shows that times alone do so if a mirror is late by just one step.
