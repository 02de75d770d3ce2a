# Blind spots: no verdict rests on a frame that was lost

## The problem
In 0.1.0, refusing 24% of frames accused 200 of 200 innocent hosts: a SYN was accepted and its answer refused. On a real wire
with the two directions on two taps, honest monitors were named whenever the reply tap was away: 12 alerts for a crash of 4 s,
15 for a stop of 5 s, 18 for a link that was down for 6 s, 60 for a pause of 20 s, and 57 for a tap that was killed for good.

## The design
A blind spot is a span of packet time and a set of groups of address pairs. One filter between flows and rules, shared by the
shards and the reference, withholds the events that rest on silence there. The options were weighed on paper, and only the
chosen ones were built.

| Question | Chosen | Others, and why not |
|---|---|---|
| How lost frames reach the workers | In the batch, dated no earlier than the source's last promise | Through control, overload would change the map five times a second for each source, and control hears only a journal's latest state. |
| How missing taps do | In control's map, like rankings | Only control knows when it goes on without a tap, and a dead tap writes no receipt. |
| What a shard keeps | For each of 256 groups, when it was last blind: 2 KiB, and nothing until the first loss | A list of spans grows, and costs a search for each miss. Keeping batches for the look-back would pin 300 s of journal. |
| What overload refuses | Groups of pairs from the last one down, with heavy groups first | With stretches, every 1 s timer meets a refusal, so blindness would hide every scan. Whole shards would put the cluster's secret into receipts, and relieve workers unevenly. The groups' key is derived one way from it. |
| How much a batch takes | Halfway between the queue's room and what the cluster saves meanwhile | The room alone falls to nothing at times, which cuts every pair. |
| Which missing taps blind the others | Those on which over 2% of sampled conversations show one side | If all did, losing any tap would hide silent scans for 10 minutes. Sparing the tries of two-way taps too needs a source's identity in each timer; they hold only its rank. |
| A tap that is stopped on purpose | A one-way tap is missed for 13 s | No time at all accuses hosts at each plain restart. Ten minutes would wait for a tap that the operator has ended. |
| A one-way tap that falls silent with its link up | Not missed | A scan that gets no replies leaves the reply tap just as silent. |

## Measured
All on a shared machine with a load of 30 to 60 on 32 cores, so the delays say little. One worker was throttled with SIGSTOP,
and two asymmetric taps offered 1 Mpps with `--pace realtime --shed`. Every run's alerts equalled `detect --receipt`.

| Rules | Build | Refused | Subjects that the whole trace does not name | Found |
|---|---|---|---|---|
| One alert for each failed attempt | before | 25% | 86 | 43,955 of 57,977 |
| | before | 61% | 215 | 21,789 of 57,977 |
| | after | 27% | 0 | 38,152 of 58,298 |
| Built-in | after | 7%, 56%, 59%, 66% | 0 in each | 86%, 29%, 30%, 27% |
| Built-in, with 10,000 lookalike flows a second | after | 71%, 72%, 73%, 81% | 0 in each | 21%, 16%, 22%, 14% |

The 30,000-host scan was named at 72% and 81%, the two runs in which I looked for it. The built-in rules alone did not show the
old fault on the generator's traffic, because its clients are not busy enough; the first rule does. The price is in true alerts:
the groups between the lowest and the highest share of a run are blind, though partly accepted. At 70% refused, the old build
found 107 of 380 subjects and the new one 82. A receipt has about ten runs for each source and second.

The five cases on the real wire now give no alert. With nothing refused, user CPU for 16 million frames was 1.07, 1.07 and 2.00 s
on the worker before, and 1.07, 1.10 and 1.13 s after. Ingress took 4.9 to 5.8 s before and 5.3 to 5.7 s after.

## What failed
- Going halfway drained a backlog of several seconds at half speed, and two tests of the policy failed. Far behind, a source now
  takes an eighth of what is saved.
- A drop is dated from the reading of the counters before it. Blinding from there hid 7 scans that had ended before the tap
  drill paused its ingress. The spot now starts 0.2 s later, which only an answer slower than 0.8 s can notice.
- At first a hot shard made every tap shed its own heaviest groups, and beside an elephant flow a quiet tap lost 24% of its
  frames where it had lost 1.4%. A tap now samples which shard each group loads, and in one more run the quiet tap lost nothing
  while the elephant lost 77%.
- The tap drill's `interface-down` expected the plain reference's alerts, which accuse the monitors. It now uses the receipt,
  and a new judge fails any case of loss that names a monitor.

## What stays inexact
- A miss is taken back by a late answer. If that answer is the first thing lost, the miss stays.
- A tap on which under 2% of conversations are halves counts as two-way.
- A stream that is cut at the edge of a blind spot is read on after a gap, as after any other loss.

# The second design: losses in proportion

## The problem
The first design made every loss total and cluster-wide, and told nobody. Nine dropped frames a second on one tap hid 41 of 62 scans
on another. Two late frames from yesterday hid ACK scans for 300 s. Yet a reply tap that was stopped for over 13 s got honest
clients named. The simulator saw none of it, because its reference trusted the cluster's own blind spots.

## What changed
A client's ACK takes the same path as its SYN. So a SYN with no follow-up needs only its own tap, and a client that goes on has
had an answer somewhere. A spot now has a source, a reach and a trust. A stamp holds only a rank, but the rank and the time at
which each source joined give the source, so timers did not grow. A shard keeps a list in place of one time for each group; a new
spot removes its groups from those that it covers, which bounds the list and changes no verdict.

| Share of misses that count after N drops among M frames | 30 follow-ups lost in one burst, M = 10,000 | 20,000 probes, 1% dropped |
|---|---|---|
| 1 - N/M, the literal proportion | 30 count, so the host is named | 19,800 count |
| (1 - N/M)^8 | 29, named | 18,000 |
| 8 / (8 + N), which fakes under 8 whatever was lost | 6 | 16 if one burst a second drops 10,000: unnamed |
| K / (K + N) with K = 8 + M/256, chosen | 18 | 5,600 if spread, 680 in bursts |

Those figures are arithmetic. `crates/detect/tests/losses.rs` holds the chosen one to both cases.

Busy addresses named, of 200 that follow up with a bare ACK, on two taps with one direction each:

| Case | Withholding only | With credit | With credit and thinning |
|---|---|---|---|
| 15% of tries fail, and the reply tap sheds over half | 121 | | 0 |
| 5% fail, and the reply tap is gone | 200 | | 0 |
| 28% fail, and both taps shed half (whole trace: 0) | | 1 | 0 |
| 33% fail, and both shed half (whole trace: 13) | | 11 | 0 |

Withholding alone made things worse: dead servers still counted, and live ones earned nothing. So a withheld follow-up becomes a
contact. Under light drops it does not, or a scanner that forges ACKs would earn more than it pays. With 30% dropped on the reply
tap, that named 165 addresses at 28% failures, so drops of over a ninth give the credit too.

## What was deleted, and what was not
The 300 s look-back for stray segments went: a tap that lost a handshake is no worse off than one that has just begun. The two
edges of a two-way tap's gap went, and so did dating drops 0.2 s after a reading of the counters. They now start at the hole in the
stamps, so scans that wait in the ring of a paused ingress count.

Symmetry sampling and absences stayed. Without the sample, any dead tap would hide UDP scans everywhere and any idle tap would hide
forged ACKs. Treating every followed-up SYN as a contact would need neither, but lets that scanner go even on a whole two-way tap.

## What the stricter checks found
The simulator now works out each wire's losses from its frames, and each withheld event must be near one. That and the sweeps found:
- A tap that restarted within a second kept an absence of 1 ns, which hid 1.1 s of tries.
- A chunk that was encoded before the cluster's secret was known put the wrong key into the receipt.
- Half a second of traffic was enough to call a tap two-way. It now takes 50 pairs or 2 s.
- My own thinning used the key where receipts left it out, and failed a sixth of all seeds.

A tap that carries its first halves while it is away still gets their clients' tries counted, and no sample can foresee that.

A stop cut off the follow-ups of the tries in flight, which named honest clients at every SIGTERM. Doubting the whole last second
would hide a scan that ends just before a stop, so only the last 0.3 s are in doubt.
