# What to share, and which hash

## The problem
The starting design said to share only what analysis finds, and to hash by address pair. Neither had
been measured against the simpler choices. Commit `fc63bd5` builds those on the real cluster, chosen
by `SEINE_VARIANT`, and `b91071d` removes them. The figures were taken just before that commit was
rebased over unrelated changes.

All runs are `seine bench --pace max` with 20 workers on 4 nodes and 3 keepers, on a 32-core virtual
machine that ran nothing else but was slow. A time limit cut one of three rounds short, so most
variants have two runs. Every run's alerts equalled the reference's. CPU includes the generator.

| `SEINE_VARIANT` | trace | Mpps | CPU ns a packet | of it keepers | updates a packet |
|---|---|---|---|---|---|
| none | `rate=2M,seconds=20` | 16.7-19.0 | 299-348 | 70-86 | 0.0054 |
| none | `rate=2M,seconds=10` | 12.6-17.0 | 293-307 | 75-82 | 0.0063 |
| `all-state` | `rate=2M,seconds=10` | 4.5-4.6 | 1,421-1,442 | 1,046-1,051 | 1.006 |
| `round-trip` | `rate=20k,seconds=2,attacks=light` | 0.0099-0.0104 | 233,000-252,000 | 181,000-194,000 | 1.02 |

**All state in batches** sends each packet, thinned, to a partition that keeps the flows. It costs
nearly five times the CPU, and the cost lands on the keepers, which cannot be added and dropped as
workers can. It is less tuned than the product: no prefetching, and no short cut for steady flows.
But three replicas would still each track every flow.

**A round trip for each packet** is the same with one update in flight for each worker, and without
the wait that gathers commits. Each trip is a synced three-way commit, about 2 ms here. A store in
memory with no replicas would do much better, and would lose state in a crash. A further run, on a
busy machine, gave up after waiting 120 s for the store; the cause was not looked into.

## Sharing nothing
The `variants` example of that commit gives each worker its own copy of all rules. On
`rate=2M,seconds=60`, seeds 1 to 3, one machine finds 1,287 or 1,288 attacks.

| workers | 4 | 20 | 200 |
|---|---|---|---|
| missed | 362-384 | 369-388 | 371-390 |

The share says more about the trace than about the pool: attacks within one address pair are all
caught, and most others are planted at exactly the threshold, so any split hides them. With seed 1 and
20 workers, 2 of 54 address scans survive, and 4 of 291 password guessers. Among the public captures,
20 workers miss both sweeps and catch the attacks on a single server.

## Pair hashing against 5-tuple hashing
Packets on the busiest over the mean, three seeds. "Fixed" is 32 equal runs of shards. "Live" is
what `seine status` showed for 16 nodes, 20 to 28 s into a paced run.

| trace | hash | of 256 shards | 32 nodes, fixed | 16 nodes, live |
|---|---|---|---|---|
| plain | pair | 1.64-1.77 | 1.10-1.15 | 1.14-1.19 |
| plain | 5-tuple | 1.73-1.82 | 1.13-1.18 | 1.13-1.21 |
| `pair=25%` | pair | 11.8-12.3 | 2.31-2.48 | 1.48-1.70 |
| `pair=25%` | 5-tuple | 1.76-2.26 | 1.17-1.24 | 1.10-1.21 |
| `elephant=500k` | pair | 51.8-52.1 | 7.13-7.20 | |
| `elephant=500k` | 5-tuple | 52.0-52.1 | 7.18-7.28 | |

Large flows make the ordinary skew, and ports do not split those. The 5-tuple wins only on a busy
pair, where the cluster ran at 20.3-20.6 Mpps against 16.3-17.2 (and 18.0-19.0 on the plain mix).

It costs locality. Six of the eight tables on workers move to the store: those of `port_scan` and
`udp_port_scan`, `guess_succeeded.failures_on_server` and `password_spraying.mistyped`. Updates rise
from 0.0054 to 0.0067 a packet. Fragments show no ports, so they reach another shard than the rest of
their flow. These traces raised the same alerts all the same, but exactness would need reassembly at
ingress or a further hop. Pair hashing stays, for that reason above all.

## Beside other designs
The released code of vNIDS makes a blocking store read and write for each packet, is not atomic, and has no failover.

- **Not a sketch.** A sketch counts in fixed memory and errs near a threshold. Seine's sets and
  windows are exact, so an alert names its evidence and can be checked against `seine detect`. The
  price is memory for each live key. A table that is only compared with a threshold keeps no more
  values for a key than that threshold.
- **Not trust pooling.** There, independent detectors exchange verdicts and weigh them by
  reputation. An attack that stays under each one's threshold gives no verdict to pool. Seine's
  workers belong to one operator, and pool observations instead of verdicts. They also trust each other:
  Seine survives nodes that fail, not nodes that lie.
