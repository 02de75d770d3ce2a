# A list of right answers that does not come from the detector

## The problem
The cluster is checked against the reference, but the two share decoders, readers and the evaluator.
A fault in any of those is in both. Something else has to say what the reference should raise.

## Options
None but the last was built.

1. List some attacks that must fire and some decoys that must not, and ignore other alerts. A rule
   that also fired for every NAT address would pass.
2. Let the background be random, and count its events in the generator. That is a second detector,
   which has to see all taps and pay for every flow.
3. Make the background unable to reach a threshold, so that the campaigns are the whole answer.

With 3, a sender tries at most 16 dead targets and its subnet 64, a client has at most 32 dead
domains, and mistyped passwords come from uniformly chosen hosts. Busy hosts still keep their tables
well filled at any rate. The price is that no background key is hot and over its threshold, which is
what `scan` and `hammer` are for.

A campaign's script knows when each of its failures completes. So the list also gives the nanosecond
of each alert, and an off-by-one shows even in a campaign far over its threshold.

## Traps
- `scan_outbreak` has one subject, so it cannot have a decoy beside its campaign, and every other
  address scan counts towards it. Its 50 scanners come first, before any other scan. A count that is
  one off moves its alert in time.
- A SYN in the last milliseconds loses its answer to the end of the trace, and then fails by timer. At
  62 Mpps that could make a NAT address a scanner. No flow opens in the last 70 ms.
- Twenty IPv6 clients guessing at one server share a /64, so they also raise `subnet_guessing`. The
  plan lists that too.

## Results
The reference matched the plan the first time that the two met, and in every run since:

| spec | frames | attacks raised | decoys spared | faults |
|---|---|---|---|---|
| `seed=15,rate=2M,seconds=60,flows=10M` | 119M | 1,287 | 42 | 0 |
| `seed=8,rate=2M,seconds=45,flows=40M` | 90M | 987 | 43 | 0 |
| `seed=6,rate=62M,seconds=5,taps=32` | 312M | 160 | 21 | 0 |
| `seed=7,rate=200k,seconds=1300` | 263M | 27,230 | 929 | 0 |
| `seed=9,rate=2M,seconds=20,scan=1M,hammer=20k,flood=500k,elephant=500k,pair=25%` | 87M | 464 | 21 | 0 |

A check that never fails proves nothing, so a test moves each of the 19 thresholds. One higher misses
the rule's campaign, and one lower raises its decoy; for `scan_outbreak`, both mistime its alert.

## What a wave holds
With `attacks=full`:

- In the first half second, exactly 50 clients scan, for `scan_outbreak`.
- Every 30 s, a wave begins. For each other built-in rule, it has a campaign at exactly the default
  threshold and a decoy one short, and a pair for each further count that the rule tests. It also
  has a scan of 30,000 hosts and FTP guessing spread over 100 servers. A campaign lasts up to 50 s.
- A wave also has attacks that try to hide, again at the threshold and one short: a sweep from inside a NAT
  address, one padded with good connections, half-open, forged and ACK scans, sweeps from port 53 and for open
  resolvers, scans from changing IPv6 addresses, guessing from a /24 and inside TLS, and tunnels with short labels
  or no domain.
- Slow guessing lasts from 18 minutes to 8 hours, so only a wave with that much of the trace ahead has it.
- All the time, `alerts` small campaigns a second.
