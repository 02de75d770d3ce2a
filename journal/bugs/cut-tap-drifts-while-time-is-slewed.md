# A tap that is cut off drifts while time is slewed
**Found by** the script `waits/cut-tap-drifts-while-time-is-slewed.py`. The keepers' clocks moved by 20 s, and a one-way tap was cut off for 40 s. No frame was lost, yet 121 false alerts were saved.

**Cause.** Only taps that heard control followed its correction. The other dated its answers up to 1.6 s apart from their tries. A step during the cut did the same.

**Fix.** Control pauses every correction while an ingress is unheard, and tells the taps to keep their pace. The pause outlasts the return by 7 s, since a tap waits 5 s before it slows down.

A tap could instead go on slewing by itself, but it cannot know of a step that comes during its cut. The cost of the pause is that alerts keep their wrong dates for longer.

**Test.** `a_tap_that_is_cut_off_while_the_clocks_are_wrong_stays_in_step`, with steps both ways, before and during the cut.
