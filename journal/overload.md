Replaced by [one control law](shedding-law.md).

# Telling overload from a fault

## The problem
Ingress refused a source that was 0.5 s behind its schedule, or 1 GiB ahead of the saved alerts. The first
fired on any pause of the ingress process. The second, at 6 bytes a packet, let 170M packets queue. Wanted: a
1 s delay at twice the top rate, and no refusal in a failover, which may put alerts 14 s behind. No
threshold on the lag does both.

Most figures here come from processes slowed by SIGSTOP and SIGCONT every 20 ms, on a machine with a load
average of 25 to 90. `ingress/src/shedding/tests.rs` has a queue model that runs 70 s of traffic in milliseconds.

## When to begin
The lag cannot tell the two apart, but its shape can. A fault stops the saved time, which then races. Overload
moves it steadily, slower than the clock. So ingress asks that both halves of a span lose ground, with no long
gap; one step up in latency loses ground in one half only. The span depends on other evidence: traffic above
any rate held so far, and a saturated stage.

- A saturated worker took all that was waiting in each round, so by reasoning its rounds double until they look
  like stalls. Rounds are now cut to about 100 ms of work.
- Asking for 450 ms of lag gave a slowest alert of 1.15 s in the model. Lag is read just after a save, at the
  bottom of its sawtooth. 300 ms kept it within 1 s with batches of 100 ms, and 1.2 s with 200 ms.
- At the start of a run no rate is proven, so everything is a surge. The quickest verdict therefore asks for a
  pace under 0.65, not 0.8: a cluster at 70% of its top rate may run at half speed for its first second.

## How much to accept
Refusing while the lag is over T was rejected on paper: under k-fold overload the queue then holds kT of work,
and runs dry once a cycle. Instead each source keeps unsaved what it gets saved in 0.5 s, plus 500 frames.

- That rate only reflects what the cluster was given. After a hiccup the worker sat at 50 to 75% busy. A cluster
  under 250 ms behind now gets 0.75 s. Accepted at twice the top rate: 97% and 116% of the top (measured apart,
  so noisy), and 60% in a run where the keepers stalled for 7 s.
- **Wrong guess:** that refusals stop by themselves when the load falls. With keepers slowed to 4%, latency alone
  filled the window, and 1.5 Mpps, taken whole before, was refused in part for the remaining 12 s. Overload now
  also ends when the offered rate is under 80% of the best rate saved during it. With keepers at 8%, refusals
  then ended with the load.

## What to refuse
Stretches of time make about 10 runs a second. Refusing by shard keeps conversations whole, but made 812,000 runs
in 12 s, so it is kept for hot shards. There the other taps lost 8,035 frames and the elephant's tap 43M.

## When ingress is the bottleneck
The old rule refuses for ever, and accepts nothing, once reading alone is too slow for the schedule. A throttled
ingress with a top rate of 1.2 Mpps was offered 2.4. Judging each 200 ms of skipping by the distance to the
schedule, which moves in steps of 200 ms, accepted 0.3 to 0.9 Mpps. Judging by packet time read accepts 0.8 to 1.1.
Alerts were over 5 s late either way. Nothing in ingress can fix that.

## A starved node
Two runs on real processes broke the table of verdicts in opposite ways.

- With the only worker running 1 ms in 100, alerts came 18 s late and nothing was refused. Saves came seconds apart, and each
  gap of 2 s counted as a new outage, which started the judgement afresh.
- With one keeper of three starved, frames were refused beside an empty spool. Traffic had just begun, so it counted as a surge, and
  the latency rose in three steps to 1.7 s. The verdict for a surge with nothing saturated fired, though refusing gains nothing there.

Three verdicts and the separate test of a backlog are now one rule: leave out the longest stall, and refuse if the pace in the rest
of the time would make a new frame's alerts too late. Lag divided by pace forecasts that, so a cluster at a tenth of the needed speed
is judged after 3 s, and one that only has a high latency never is.

| Starved worker, 30 s | Slowest alert before | After |
|---|---|---|
| 5 kpps | 13.7 s, 55,716 refused | 2.6 s, none refused |
| 300 kpps | 17.5 s, 0.9M refused | 10.0 s, 4.9M refused |

These are single runs on a busy machine, and the 5 kpps run before had a long stall that the one after did not.

- **Rejected:** to leave out every stall of 2 s. That was the fault.
- **Rejected:** to leave out only one stall, whatever its length. Two outages with 2 s between them would cost frames, so a
  stall longer than any recovery is always left out.
- **The price:** a surge that saturates only the store is refused after about 7 s instead of 3. Ingress cannot tell it from a surge
  beside a starved keeper, and no frame may be lost to one fault.

## The rule as it stands
Ingress refuses only while the cluster is up and loses ground. A failover, a pause or an outage is one stall, which the journal
and the [spool](../docs/capture.md#the-spool) absorb. So ingress leaves the longest stall out, and looks at the pace at which
alerts were saved in the rest of the time. It refuses once a new frame's alerts would be too late at that pace.

| What else ingress sees | The pace is judged over | Too late is |
|---|---|---|
| Traffic is 25% over any rate held so far, and a worker node, journal or ingress is saturated. | 0.6 to 1.2 s | 0.3 to 0.45 s behind now |
| No shards are moving, and the pool is not growing. | 6 s | 4 s |
| Anything | 3 s | 12 s |

After a longer stall, the pace is judged over as long as that took, up to 30 s.
