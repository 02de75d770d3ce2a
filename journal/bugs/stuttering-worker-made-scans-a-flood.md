# A stuttering worker node made scans pass for a flood
**Found by** a scene of the simulator, once another change had redrawn its run.

**How it showed.** A third of the frames were refused, though the other node was idle.

**Cause.** Floods are refused from 3 s of lost ground, but a starved node is found and relieved only after about 10 s.

**Fix.** From its second late beat, control tells ingress that there is a straggler, if another node has the time for its shards. Floods are then refused only from 10 s, like any overload.

**Test.** `scenes::workers::a_node_that_stutters_for_100_seconds_costs_no_frame`.
