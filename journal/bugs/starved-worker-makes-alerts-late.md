# J74, J23, J24: an overload made alerts late, and a spooled flood cost other frames
**Found by** the simulator, `delay/starved-worker-makes-alerts-late.py` and a starved worker under the carrier mix. Alerts took 15 to 95 s.

**Cause.** Nothing bounded the work that the journal had accepted. At k times the top rate, the 10 s before the first refusal left 10 k seconds of it. A spool went to the journal whole, flood and all.
An ingress that took a tap over began to measure from zero.

**Fix.** It builds on [the second attempt](../refusing-at-the-head.md).

| Part | Why |
|---|---|
| Once the cluster is half a second behind on busy workers, a source sends 2 s of work at the rate proved since then. | The rate from before says nothing of a worker that has just slowed down. |
| That grows to seven of the pauses between saves, up to 9 s. | Workers that stutter need a long queue, and must cost no frame. |
| Groups and floods are refused as they leave the spool. A flood goes from a delay of 9 s, or 13.2 s if it has ended. | A burst of new flows looks like a flood until it ends. |
| A backlog from an outage is metered only if it may hold a flood. | Any other goes to the journal at once, as before. |
| A SYN whose chunk has a later segment of its flow is spared. | Refusing after thinning had cost the victim all of its new connections. |
| The appender tells control where it stands, and its successor goes on from there. A standby remembers the last word. | Control's leader and the writer may die together. `lag_ms` also counts the frames that are kept back. |
| Huge flows pay alone only if all workers together could take the rest. | Their grace had cost 2 s where every worker was busy. |
| The census searches slices in proportion to their bytes. | It followed one shard in 64, and so overlooked a flood from 256 hosts in two of five real runs. Groups then paid, and 14 and 37 of 41 scanners went unnamed. |

**Attempts that failed.**
- A queue of up to 6 s whatever the pauses: a real starved worker slowed down fivefold in a second, and alerts took 17 and 18 s.
- Keeping frames back during the repair after a missing tap: control took the idle moments for spare time, and started its scout again.
- Sizing the queue by the rate alone. A check of the real cluster with syncs of 350 ms found that a queue under the latency proves ever lower rates, until nearly all frames were refused. It also found that the slow start after an outage
  passed for lost ground, which cost 80% of a flood that fitted. Frames are now kept back only from busy workers, the queue covers six commits, and it doubles every 0.3 s while workers are idle. So an overload of the keepers is late at its onset, as before.
- Culling any spooled flood from 9 s: a burst that the cluster makes up lost 3,200 frames.

**Measured.** In 36 simulated overloads of 3, 5 and 8 times the top rate the slowest alert took 12.8 s. At 3 times it had taken 30 to 50 s.
A real starved worker under the carrier mix took 12.5 s at about 7 times its rate. A SYN flood of 500 kpps for 35 s in a paced pipe took 10.0 s, and cost none of 808 attacks. Those are single runs.
**The script still fails:** it names every scanner, but took 17.1 s in two runs of two. Before the queue grew for idle workers, it held in three of three, at 6.6 to 14.8 s. A stopped worker may pass for an idle one, which is not traced.

**Cost.** A lasting overload now loses the frames that used to be saved after 15 s: by reckoning, about 10 (k - 1) seconds of the cluster's top rate, once. A file with `--shed` cannot see that a burst has ended,
so it also loses frames of one that would be saved over 12.5 s late. Frames that are kept back are on one machine for up to 13 s longer.

**What is left.** A pipe with no schedule cannot be kept back (`known_issue_a_pipes_alerts_are_late_…`). Nor can its batches be culled, since a file's stamps are put in order after its refusals. Workers that both ran for 2 ms in 400 passed their shards back and forth, and saved nothing for 12 s: that is an outage, and cost no frame.

**J24 is impossible beyond floods.** If other traffic alone is more than the workers can take for good, some of it is never applied, and an attack is known only by applying it. `known_issue_an_overload_costs_alerts` shows that.

**Tests.** Every overloaded seed is now held to 14 s after the verdict. So are `alerts_are_on_time_at_the_onset_of_an_overload`, which was expected to fail with "an alert took", and `a_takeover_does_not_begin_an_overload_anew`.
See also `so_does_a_spooled_one_that_the_workers_have_no_time_for`, `so_is_one_from_a_few_dozen_or_hundred_hosts` and `nor_while_all_worker_nodes_stutter_for_long`.
Without their fixes, a takeover gave "an alert took 32.397s", a flood from 150 hosts was not found, and `nor_after_a_pause_of_keepers_with_slow_disks` refused 122,473 frames.
`an_outage_costs_no_frame_of_a_flood_that_fits` and `an_overload_from_before_an_outage_…` are only guards: both also pass without theirs.

**A later attempt, undone.** Frames were kept back from 3 s of lost ground whatever was slow, with a queue of 4 to 9 s plus six commits in place of the doubling for idle workers.
Simulated keepers with turns of 400 ms, which take all the traffic, then cost 53,581 frames where they had cost none, and alerts took 29 s for 20 s. A bound in seconds starves a cluster whose latency is longer.
The next thing to try is that partitions report how busy they are, as workers do. `known_issue_an_overload_of_the_store_…` and `known_issue_an_overload_beside_a_missing_tap_…` show what is open.

**That was tried, and undone too.** A partition counted as saturated once it had a backlog for half a second, or got one full report after another. Sources then kept frames back, but no alert came sooner.
In that test an overloaded partition soon saves nothing at all, which passes for an outage, so nothing is refused and the held frames go in after all. It does the same at an eighth of the test's cost. Why it stalls was not traced.
