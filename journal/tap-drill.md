# Checking live taps from outside

## The problem
0.1.0 kept every promise on files and broke four of five on live taps, once with no fault at all. Nothing watched them:
`seine drill` replays files, and the two live tests sent a few hundred frames. A checker for live taps needs three things
that a file gives for free: the true frames, their true times, and a way to make one machine's clock wrong.

## What is true
| Option | Result |
|---|---|
| The cluster's receipt, with `detect --receipt` | It cannot show a frame that is counted nowhere, which was the commonest failure. |
| The sender's own record | It needs no second capture, but its times are not the kernel's, so alerts could be compared only by subject. It would also trust the sender. |
| tcpdump on the same interface, and the interface's counter | **Chosen.** |

Two packet sockets each read the clock for themselves, unless some socket has asked for stamps: then the kernel stamps a
frame once. tcpdump asks when it writes nanoseconds, so alerts can be compared field for field. This also hides any
reliance of Seine's on equal stamps, which the cases with a standby on its own cable and clock make up for.

Ten minutes at 2 Mpps would be about 100 GB of pcap. tcpdump then writes into a pipe to `seine detect`, at 0.5 cores for
all three processes. Signalling tcpdump while it may be blocked on that pipe risks a torn record, so the drill ends a
capture by deleting the interface.

## Sending 2 Mpps
The guess was 1 µs a frame. On 8-core virtual machines it was 3.6 µs, through a veth pair into two rings, with a flat
profile: `tpacket_rcv` led with 9%.

| Sender | Rate | CPU |
|---|---|---|
| `sendmmsg`, 4 threads, 8 cores | 1.09 Mpps | 4.0 cores |
| The same, 10 threads, on 32 busy cores | 1.86 Mpps | 9.1 cores |
| 400 kpps so, and the rest as trains of 32 UDP datagrams that the kernel segments (**chosen**) | 2.00 Mpps | 3.7-5.8 cores |

The price is that the top rate has the flows of 400 kpps, plus 8,192 long ones. It journals 4.4 bytes a frame, where
purely generated traffic takes 6.2. Several threads on one cable can also reach two rings in different orders, so there the
alerts are compared by subject.

## A wrong clock for one process
Time namespaces do not cover the wall clock, and the machine's own must not be set.

| Option | Result |
|---|---|
| A hook in the product | It would test the hook. |
| Delay one cable with netem | The kernel here lacks it, and it cannot make a clock run ahead. |
| A preloaded library that rewrites the ring | It has to race the reader for each block. |
| libfaketime for the process, and `SO_TXTIME` for the stamps | **Chosen.** Within one namespace a veth pair keeps a frame's transmit time, and the receiving end takes it for the time of arrival. The product is untouched. |

## Cutting one ingress off
A local cluster listens on loopback, so its ingresses share its namespace. Each runs under its own group id, nftables
marks that group's connections, and drops their packets on arrival. Dropping them on the way out would hand the sender an
error, which a real cut does not.

## That it can fail
0.1.0 passes 2 of the 37 short cases that there were at first: `steady-1` and `bursts`. It fails the others for the reasons
that users had reported, such as 50,123 of 50,123 frames refused as `late` at 2 kpps, and 9,779 counted nowhere after a
crash with a standby. Unit tests damage sound evidence in each way, and require the right judge to object.

## What it found in the new live ingress
| Finding | Seen as |
|---|---|
| A tap that returned after being left behind had its last 1.5 s moved to the time of its return, instead of refused. | 11 of 953 alerts missing, and 31 with other fields |
| A wrong clock was corrected to the edge of what an exchange allowed, 100-490 µs off. | 1-2 logins of 2,030 subjects missing. Shifting the capture by 100 µs lost one too, and by 20 µs none. |
| A right clock was moved by 1-2 ms for a second, on a busy machine. | 6 alerts with other fields, once in 344 short cases |
| A reloaded ingress did not leave. | Once in 344 short cases |

## Where the drill itself was wrong
- **A jump back of an hour lost 13-19 subjects, but only on fresh virtual machines.** It was reported as Seine's fault, twice.
  The kernel lifts a transmit time from before its boot to the boot time, so all frames of the jump had one stamp. The case now
  jumps no further than the uptime.
- **The benign monitors were half-open checks,** which the reworked rules accuse with both taps in view. Nothing failed, since
  the reference accused them too. A run on real machines against the planned subjects showed it, and a test now holds the rounds to their claim.
- **The generator's scan "seen one way" leaked the server's ACK** 4 µs after the data, so a clock error of 5 µs changed its verdict.
- **`vigilant` dated a refusal as if its tap's rate were even.** With seed 2245353100 that put the end of `source-late`'s 0.5 s early, so a
  scanner whose tries fell within the loss counted as hidden. tcpdump's stamps now date it.
- **Eight short cases at once filled two slow cores,** and one's start took another's alerts past 1 s in 5 of 9 runs. With five,
  started 2 s apart, 8 of 8 runs passed, and the slowest healthy alert took 0.81 s.

## Changes that made it easier, and what stands in their place
| Change | Now |
|---|---|
| Five cases at once, started apart, in place of eight | Eight at once again, except under four cores. There the clusters starve each other, which is a fault that no case declares. |
| Small rings in the whole short form | Default rings again, except under four cores. Even there, `idle-standby` allocates one under the healthy delay limit. |
| A 10-minute outage counted as lasting until the backlog was gone | It still does, but the backlog must shrink by a second in every 14, from the return on. |
| Problems were matched by kind, and no longer by their words | By both |
| `no-live-tap` did not wait for its new ingresses | They must run and have opened both taps after 2 s. |

`promtool` still runs under `nice`, since it is a judge and no part of the load.

## Still open
On 4b0da69, in a development build, no frame or alert was wrong in any of the 51 full cases, and 40 passed.

On cd29055, on 18 cores of a larger machine, 47 of the 48 cases without a 10-minute outage passed. `top-rate` was whole and in time, but
its sender reached only 1.79 Mpps, and 1.81 on all 32 cores.

- **Alerts stalled for 1-5 s just after an ingress started with the default ring of 1 GiB.** On 4b0da69 that failed 7 of 36 cases on 2-core
  virtual machines, and 1 of those 7 again on 8 cores. [The likely cause](live-capture.md#the-ring) is mended, but the drill has not been
  repeated on such machines.
- **Eight cores are barely enough to send 2 Mpps.** The sender reached 1.71-1.94 Mpps in the four cases at the top rate, which fails
  them as unfair. On other machines and earlier commits it held 1.97-2.00 Mpps, and each of the four passed.

## Real clocks
Three machines, with the wall clock of one really set: 2 s ahead, then an hour ahead and an hour back for 2 s each. Then the other
tap's writer was killed, with its standby on that machine. All 90,000 frames counted once, all 750 scanners alerted, and no monitor did.

## The traffic and the cases
**The traffic** is IPv4, with every address moved into 127.0.0.0/8. The two directions of each flow pass different taps.

| Part | What it is | When |
|---|---|---|
| Rounds | A scanner whose probes alternate between the taps, and then a benign monitor, which looks like a scanner if its answers are lost or a second late. The two repeat, at whatever rate the case needs. | Always |
| Generated | The [generator's](../testing/trace/README.md) traffic and planted attacks. Encrypted payloads are 6 bytes, except in the cases of whole frames. | From 4 kpps, up to 400 kpps of it |
| Trains | 8,192 long UDP transfers, which the kernel cuts into datagrams before the veth. Sent one by one, 2 million frames a second would take more than eight cores. | The other 1.6 Mpps of the top rate |

**The independent capture** is always tcpdump's. One of over 1 GiB is piped into `seine detect` and never stored.

**Both [ways to capture](../docs/capture.md#mirror-ports)** are in each case, because one of every two ingresses may not use eBPF.

**A wrong clock** belongs to one ingress. libfaketime shifts its wall clock, and the sender shifts the kernel's stamps on
its frames with `SO_TXTIME`. tcpdump then captures the sending end, which has the true times. The machine's own clock is
never set. No stamp can be from before the machine started, so on a fresh one `clock-jumps-back` jumps less than an hour.

`--jobs`
says how many cases run side by side, but one of 200 kpps or more runs alone. On under four cores, cases start
2 s apart, and most ingresses of the short form get `--ring 96MiB`.

A case must be *whole*, with no frame refused or lost, unless the table says
otherwise. Those marked * have no short form.

| Cases | Full form |
|---|---|
| `steady-1`, `steady-400`\*, `steady-2k`, `steady-12k`\*, `steady-100k`\*, `gigabit`\*, `top-rate`\*, `bursts`, `pipe`, `idle-standby` | No fault, from 1 pps to 2 Mpps |
| `keepers-away`, `workers-away`, `taps-cut-off` | 10 minutes at 2 Mpps |
| `lone-tap-cut-off`, `spool-outlives-crash`, `four-of-five-return`, `two-of-three-return` | Other outages, at 50 kpps |
| `spool-full` | Refused as `overload`, and only once the spool is full. The alerts are those of `detect --receipt`. |
| `ingress-cut-off`, `ingress-paused`, `ingress-paused-large-ring`\*, `paused-with-standby` | One ingress is away for up to 12 s |
| `handover`, `handover-with-standby`, `handover-in-outage`, `restart-with-standby`, `reload` | Planned restarts |
| `upgrade`, `upgrade-by-hand`, `upgrade-cluster-only` | `--upgrade-from` names the binary that they begin with, which is also their reference. By default it is the same program under another build's name. |
| `crash-with-standby`, `crash-at-gigabit`\*, `crash-in-outage`, `standby-clock-ahead`, `standby-clock-behind` | SIGKILL, and a restart after the shipped unit's `RestartSec` |
| `crash-alone`, `starved` | Frames are lost, and all are counted. Alerts outside the blind span are the reference's. |
| `clock-ahead`, `clock-behind`, `clock-hour-ahead`, `clock-jumps-ahead`, `clock-jumps-back`, `capture-from-tomorrow` | The offset is measured, corrected and named |
| `interface-down`, `tap-silent`, `no-live-tap`, `keeper-disk-full`, `worker-dead`, `slow-tap` | The status tells the truth |
| `medley`\* | 150 s of crashes, handovers, pauses, cuts and outages, drawn by `--seed`, with a standby for each tap |
| `source-late` | A tap that was left behind is refused as `late`, and named |

## Restarts that do not wait
`rough-restarts`, `crash-amid-a-flap` and `crash-amid-a-step` came with [what lies with a ring](what-lies-with-a-ring.md). In six short runs of each, beside a load of 70 to 140, no frame was lost or doubled and no alert was wrong.
Seven of those 18 failed on a healthy alert that took 1.1 to 6.6 s. Six of them had their keepers on a disk that builds kept busy, three beside `crash-alone`, which failed in the same second. They were not traced further.
