# Testing faults on real processes

## The problem
The simulator runs the cluster's logic, but not its sockets, locks, process starts or commands. Users meet all of
those. We needed a proof that sees only what they see, and that also works on machines where nothing of ours
orchestrates the run.

## Choices
- **A record on disk, and a checker that only reads it.** The first benchmark compared alerts inside the process that
  ran ingress. That cannot judge a run over twenty machines, or one in which ingress is the victim. Each file of a
  record is the plain output of one command. The checker shares the receipt's type with the product, and no logic.
- **One schedule for every ingress.** A restarted `--pace realtime` begins a new schedule at its next frame, which
  would hide the whole restart from the delay. The drill gives each ingress the first one's `--pace-from`.
- **A fault excuses only alerts that were not late yet.** Otherwise a run with frequent faults would never be held to
  the healthy limit.
- **No limits on delay in the test suite.** It must pass on two shared cores. It runs all 29 faults at 5 kpps in six
  clusters side by side, in 36 s, and checks the other four promises.

## What it found
No run gave a wrong, missing or repeated alert: 120 random faults at 100 kpps with 3 and 5 replicas, and about 170 at
2 Mpps. The bugs were all outside the logic that the simulator runs, or at its edge:

| Bug | Found by |
|---|---|
| `scale` failed when a worker node died during it | the first full drill |
| `up` hung once in a parallel test run. 680 more starts did not repeat it. The likely cause, two clusters picking one free port, is now excluded | the tests |
| Frames from before a source's end were refused as `out_of_order`, not `late` | the tests |
| A file that waited for stalled workers said nothing | the tests |
| `nodes.json` listed pid 0 during a rescale | reading the code |
| A paced file whose first frame was refused got a schedule that began in 1970 | reading the code |
| `ingest --wait` hung once all the keepers that it started with were replaced | reading the code |
| `up` failed if a killed node still held its lock | reading the code |
| A live standby let its buffer fill with old frames, and so lost the ones that mattered | reading the code |

## The slowest causes
**A frozen keeper was found out by each stage in turn.** In one run its groups had new leaders after 1.24 s, but the
next alert came at 3.0 s. Workers pull, then report, and then the store appends. Each sent its first call to the
frozen keeper and waited 400 ms before it probed. A shorter wait for all calls would add probes to every slow round of
a large pool. Leaders could be named in control's news, but that fails when control's own leader is the frozen one.
Now a call probes after 40 ms if its group has not answered for 700 ms, which steady traffic never allows. Twelve
pauses at 100 kpps on tmpfs, old and new side by side:

| | median | slowest |
|---|---|---|
| before | 1.55 s | 2.29 s |
| after | 1.30 s | 1.77 s |

At 2 Mpps, frozen keepers cost 1.0-3.0 s before and 1.1-1.4 s after, but those runs had different neighbours.

**A standby read its file from the start after taking over.** It cost 3.66 s at 17 s into a trace, and would grow
with the file. It now reads along while it waits: 2.28 s at 35 s and 2.30 s at 167 s. A plain restart still reads
again, 6.19 s at 174 s. Seeking would be quick, but could not tell this file from another under the same name.

**A frozen worker node costs 1.5 s of patience plus up to 30 s of replay.** Eight pauses at 2 Mpps with 5M flows, side
by side:

| `suspect_worker_after_ms` | slowest alert of each pause |
|---|---|
| 1,500 | 1.85-2.70 s |
| 1,000 | 1.32-2.37 s |

A later pause just before a round of checkpoints took 3.53 s at 1,500. The default stays: a false suspicion costs a
replay, and we have not measured how often a shorter patience would cause one in a large pool. More frequent
checkpoints would shorten the replay, but every healthy second would pay for them.

## A wrong guess
A killed keeper once took 22 s to catch up at only 100 kpps, with leaders changing all the time. It looked like a bug
in the handover. Later, two unrelated clusters stalled in the same seconds, and then a bare loop of syncs beside a
drill stalled with it, for up to 1.8 s a sync. Other work was filling the disk. Three of twelve drills at 2 Mpps broke the
healthy limit on that machine, and single faults there took up to 7.3 s.

## How each promise is checked
| Promise | How `seine check` tests it |
|---|---|
| The same alerts | Each reader's records equal those of `detect --receipt`, field for field. |
| Saved once | No key repeats, offsets run from 0 with no hole, all readers see one log, and nothing appears without a quorum. |
| Applied once | Receipts, journals and workers agree on the count and a checksum, and there is no alert that the reference lacks. |
| In time | It times every alert. In a replay, a timestamp counts as the moment at which it was due at ingress. |
| Refusals counted | The receipts, the status and each source's true length agree. |

The drill acts only as an operator could. Before each fault it waits until every replica has caught up. A restarted ingress keeps the
original schedule, so the time lost to a restart counts as delay.
