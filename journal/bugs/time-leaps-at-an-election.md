# The cluster's time leapt at an election
**Found by** the check of the record. A tap takes a forward step of over 0.3 s for a blind spot, so the scans of the second before went unnamed, though no frame was lost.

## Two clocks that are a little off (fixed)
**Cause.** A leader told its own clock if that was within 0.25 s of the median. So two leaders could differ by 0.5 s.

**Fix.** It does so within 0.125 s.

**Cost.** A leader whose clock is off by between the two now goes by the keepers' readings, which [slow syncs can hold up](slow-syncs-misdate-a-tap.md).

**Test.** `record/election-between-near-clocks-*`. The simulator's clocks jump, one machine at a time, and are seldom off by so little.

## One slow clock while another keeper is away (open)
**Cause.** Of two clocks the earlier counts. If that is the slow one, packet time runs 4% slow, and leaps when the third keeper is back. `record/one-slow-clock-and-*` shows it.

Three cures were weighed against the code, and none was built:
- The later of two clocks, or the leader's own. Then one fast clock throws time ahead, and packet time cannot go back.
- A forward step in parts. [That misdates alerts](j19-keepers-clocks-and-taps.md) for 25 times the step, and changes how every tap dates its frames.
- The later of two clocks if the taps have already counted to it. This is the likeliest. But a tap's report is up to 0.3 s old, so the rule needs a margin, and within that a tap could move the
  time that journals hold it to. It also changes the clock by which a lead is stored. It needs a wide run of the simulator first.
