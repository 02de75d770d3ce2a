# A keeper that slept through a replacement refused a majority
**Found by** a check of random faults under load.

**How it showed.** k1 was replaced by k4 while k3's process was down. k2 crashed and k3 started, and all groups waited for k2.

**Cause.** A restarted member needs a majority that has heard its last run. A newcomer had heard only the next.

**Fix.** Once it votes, a newcomer takes the others' notes of each voter that it has not heard, if they would let that one resume. Those notes count only from members of the same membership,
so a run on another machine that settles later must reckon with the newcomer. A rebooted voter takes none, since it may have forgotten such a run.

**Cost.** While no majority vouches for a dead voter, a newcomer asks at each heartbeat.

**Tests.** `a_newcomer_is_a_witness_…`, `a_newcomer_is_no_witness_…`, and a step in the model of lines.
