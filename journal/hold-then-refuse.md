# Hold first, and refuse only what the cluster has been seen not to manage
Its first days on many machines changed [the hold](bugs/hold-measures-its-own-window.md), [the cut](bugs/ended-burst-pays-for-what-follows.md) and [the choice](bugs/slight-surge-pays-and-is-followed.md).

**Problem.** [The grant](a-grant-that-holds.md) refused a surge from its first batch, by an estimate of a capacity that had never been tried. An idle cluster with 64 taps refused 13,334 of 15,000 probes, and
named none of 500 bots. Each floor and exception that was added to the estimate moved that line, and none removed it.

A burst is a flood's first second, and frames are applied in order. So no design keeps every burst and also the 2 s at a flood's onset. The brief says "late, never missing", so the onset pays.

## The design
A frame in the spool can still be refused, and the cluster can be measured while that frame waits. Each source does so by itself, in `admission/src/trial.rs`.

| Step | Rule |
|---|---|
| Hold | The journal gets one second more work than the cluster has been seen to save. Work is compared with the packet time that it spans, so traffic that has fitted passes through any stall. |
| Measure | The rate is the mean of the last 4 s in which the cluster had a queue, less the longest pause. It is never under what has lately been saved on time. |
| Cut | The debt is the work beyond that rate, with what waits in the spool. Over 15 s of it is hopeless. Less is cut only if it goes on growing. |
| Choose | The largest sets pay until the rest fits. A wide set, two kinds at once and a single flow all count. |
| Release | The cut is the source's, and ends 5 s after the last set has paid. A successor inherits it through control. |

Control's `budget.rs` and its 17 constants are gone, and so are the least grant, the grant for one host, and the division among taps. Control now only passes on the leading debt and the size of the pool.

## Options
| Option | Verdict |
|---|---|
| The best rate of half a second, kept for minutes | Dropped on paper. After a stall, 10 s of work are confirmed at once, and the maximum keeps that. Honest frames are also priced differently from a flood's, so a rate of the past misjudges the next mix. |
| Only what is proved: the work since a batch was sent, over the time until it was saved | Dropped on paper. It is low by the queue, which is a fifth after 4 s, and that is all the margin between 5 and 6 s. |
| **The mean of this queue's saves, less the longest pause** | Chosen. A crash is one long pause. |
| Cut at 6 s of debt, counting the spool | Built first. It refused the burst of `a_burst_of_new_flows_…`, which has 12 s of debt and which 0.6.0 and 0.7.0 both kept. |
| **Cut when the journal has had 5.5 s, or the spool shows 15** | Chosen. What waits in the spool delays nobody once it is refused, so the decision can wait for the last moment. A burst that has ended by then stays whole. |
| Each source judges with no word of the others | Dropped on paper. One tap's flood slows all taps alike, so a small burst on another has as many seconds of debt. Debts are therefore compared in work. |
| Compare the debts at each source's measured rate, with the largest | Built first. With a flood over 32 taps, one whose trial began anew had no rate, and so a huge debt, which ended the others' trials in turn. Alerts took 30 s. Debts are now compared at the rate that has fitted, and with those that make up three quarters of all. |
| Blame any set with a third of the work | Built first. Beside a flood of alerts, the SYNs of 16,000 honest connections a second were refused too. A set that had half of its size before the trial is now left alone. |
| Never take the rate to be under what has fitted | Built first. A flood that is dearer than its work says then fills the journal with many seconds. That floor now only decides whether the source has grown. |
| Let a large set pay at 8 s, whoever has caused them | Built first. `quiet-tap-sheds-on-time.py` lost a quiet tap's scanners in one run of four. A source that others have outweighed is now exempt until the backlog has gone. That cause was deduced, and not traced. |
| A sample of the flood from the cut on | Built first. After a tap had been cut off for 6 s, alerts were still 4.2 s late 17 s later. The sample now waits until they are on time. |
| Blame any set once there is a cut | Built first. It would let a lone scanner pay for the noise in its count, so a set must have a quarter of the flood's work, or half of the rate. |
| Hold a file back however long nothing is saved | Built first. `shedding-run-with-more-hangs-on-small-disks.py` hung, since the source that held time waited for that run. A file now goes on after a second beside an idle cluster. |
| Raise the rate of a cut by the short waits that follow it | Dropped on paper. A flood on one shard would seem to fit, and have a new onset every 15 s. |
| Let only a larger pool raise it | Built first. [A cut then outlasted its cause](bugs/cut-outlasts-its-cause.md). The sample now grows while the cluster has time to spare. |

## Figures
Single runs on four cores of a machine at a load of 70 to 700, so they show the kind of change. The new build has the optimised development profile, and the old one is the release of a2156509.

| Load | The grant | The trial |
|---|---|---|
| Three bursts of 15,000 probes, 64 taps | 256 of 1,500 bots missed | None refused or missed |
| `seine bench`, 550 kpps and 1M SYNs in one second | 996,421 refused, slowest alert 0.5 s | None refused, 1.8 s |
| Two kinds of flood at a /10, one core | 59 to 74 of 160 scanners missed, 11 to 47 s | None missed, 5.4 s, and 0.3 s later on |
| 400,000 queries a second from one socket | 12 to 33 of 150 missed, 12 s | None missed, 5.2 s, and 0.3 s later on |
| A wide flood, and a reload of the ingress | 17 to 27 s | 4.6 s at the onset, 2.2 s at the reload |

The grant's figures are those of the tester and the review that found these bugs.

## What it costs, and what is left
- **The onset.** Alerts take 3 to 8 s there, where they took about 1. The nine scenes that ask for 1 s are expected to fail, as `known_issue_alerts_wait_at_the_onset_of`. So are the flood models in `testing/scale`, which were not run again.
- Nothing of a rate is kept once its cut has ended, so each new flood has an onset. Pulses that each end within 5 s keep alerts late, and lose nothing.
- A file with `--shed` cannot see what is to come, so a large flood's onset takes it up to 14 s.
- While a flood is refused, a burst on its tap gets no patience if it is of the flood's size there. It cannot be told from a flood that moves.
- A flood that is under a tenth too much passes for what has fitted. It is refused only once the source has lost 8 s.
- Work is still priced by new flows and kept bytes. A flood that is dear for other reasons must add a tenth to its source's work, or it is left to the same rule.

## On the day
Single runs on shared virtual machines. The slice is 4.8 Mpps on five taps, and the full size 62 Mpps on 64.

| Build | The opening: slice; full size | Honest frames |
|---|---|---|
| 4c152b40, as above | 6.9 s; it never caught up | The slice refused 1.7M and dropped 70M. The full size refused 760M. |
| e8176e43, with the window that doubles | 2.4 s; 4.2 s | None in the opening. Later, plain surges were refused for the disks, and one slow machine dropped 58M. |
| With the rule of a third for the disks | 5.3 s; not run when this was written | The slice refused only forged frames, and the flood's slowest alert took 7.5 s. |

One profile of 4c152b40, with one tap at 500 kpps of `today`, gave admission 3.6% of the ingress's thread with no flood. Nearly all of that is the census, which reads each chunk before the spool and again after it.
Sharing its samples would save half. That was left, since a census that starts cold after an outage takes all flows for new.

The onset stays at 4 to 8 s. What stands in the way is the choice of bursts to keep: one that lasts 5 s and leaves 5.5 s of debt looks like a flood until it ends.
