Replaced by the [known issues](../docs/known-issues.md), and [the table of bugs](bugs/README.md).

# What the checks of 0.4.0 still find
No run of [the final check](final-check.md) lost or doubled a saved alert, or applied a packet twice. These faults are open. A seed replays only on its own commit.

## Wrong answers and counts
| Fault | Evidence |
|---|---|
| A one-way tap that is silent for 0.5 s withholds the other taps' followed-up misses, even when all taps pause together. A scanner that forges its ACKs can go unnamed with no frame lost. | The drill's `bursts` failed on four earlier commits, and passed on 19105d8 with nothing mended. |
| A tap that is sealed twice beside a standby counts about 200 frames twice, as late. | Seed 2628143215182 on 19105d8 |
| Frames go uncounted when a spool loses its key before the first session. | Seed 10918206706838 on 681fc73: two frames |
| An event is withheld far from any loss. | Seed 2628143202288 on 19105d8, and about one in 25,000 before. None was traced. |
| A SYN that is stamped over 1 s early is dated apart from its follow-up, and counts as a miss. | Seeds 24043506414661, 24043506417225 and 24043506423225 on e54bf78 |
| A false miss beside a loss or a seal | Seed 7498160115301 on 47820e1, and 6398366324682 on 3d0502f. Neither was traced. |
| A processor's stall across a takeover's mark, and a boot whose clock was wrong throughout an outage | [Takeovers](takeover.md) |
| Guessing over SMTPS goes unnamed where the sessions pass for long ones. | 60 refused `AUTH LOGIN` sessions of Python's smtplib at aiosmtpd, which writes each line of a reply as its own record, gave `long_session` and no alert. Not traced. |
| A worker differs from the reference in 5 of 60,000 hostile streams. | [Thinning](thinning-at-speed.md) |

## Late alerts, and needless refusals
| Fault | Evidence |
|---|---|
| At the onset of an overload, alerts are late. | [J39](bugs/j39-late-at-the-onset-of-an-overload.md) |
| With everything killed after 257 s of a generated source, alerts took 21 s, and 58 alerts that the drill counts as healthy took over 1 s. | One full `seine drill` at 1 Mpps on 0a0eb72. Ingress reads its input again from the start; the healthy ones were not traced. |
| A successor that starts just before a stopped writer ends waits for nothing. | 1.7 s: seed 10918206715405 on 681fc73 |
| At 2 Mpps on seven machines, one keeper's power loss held alerts for 12 s, and later backlogs outlasted the time for recovery. | One run on 19105d8. The same fault cost 0.5 s on two earlier commits. It was not traced. |

## Hostile traffic, and the checks themselves
- With wrong checksums, HTTP uploads take five times the workers' memory. The journal no longer grows.
- `seine detect` peaks at 22 MiB on 20,000 forged segments, where 0.3.0 took 20. It takes the same on 2 million.
- The search for cost repeats exactly only on as many cores, since each process searches several protocols in turn and their counts depend on what it ran before. On 19105d8 it passes
  with 32 cores. With 8 it finds 117 branches a byte of rework on port 443, where the limit is 80: 16 fragmented records from the server, and then a long false hello. That is not mended.
  A search of twice the length on bb724f5 passed the limits on rework and memory by up to a third.
- Live ingress was meant to shrink. It has 3,830 lines in `cluster` and 3,159 in `capture`, against 3,656 and 2,636 in 0.3.0.

## A benchmark that measured its own damage
`seine bench live` of 0.3.0 moved addresses without adjusting TCP checksums, so every segment of real flows was in doubt. The cluster then took 2,080 ns
a frame instead of 1,150, and 0.56x of Suricata's rate.
