# A slice of the day
## The question
Written before any machine was borrowed. At full size, [the day](where-the-time-goes.md) is late at its opening, in the cut, and at times with no fault. A run there costs 86 core-hours, and one machine has no links or disks for each node.
A thirteenth of the day on nine machines gives each the load that it has at full size: 2.5M flows on a worker node, and a keeper's share of the journal. Which of those delays come from one machine's work, and so show there too?

## The run (9f7cb68f)
    day.py --size 0.077 --taps 5 --seconds 400 --seed 20270121

Three keepers of 4 cores, three worker machines of 5, two for ingress and a recorder, for 6 core-hours. The frames were generated. The keeper truly lost its unsynced writes.
**All 8,697 attacks were named once, no decoy was, and only the flood's frames were refused.** 3M flows opened on one node, and half of them moved.

| Alerts | Median | Slowest | Allowed |
|---|---|---|---|
| While the flows open | 1.2 s | 4.5 s | 1 s |
| The pool doubles; the partitions double | 0.45 s; 0.35 s | 0.8 s; 0.7 s | 1 s |
| In the flood | 0.33 s | 0.9 s | 1 s |
| A tap is cut off: provisional; saved, from its return | 1.4 s; 8.1 s | 11.0 s; 14.4 s | 14 s |
| A worker machine freezes, 18 s later. | 0.8 s | 12.6 s | 14 s |
| A keeper loses power. | 1.4 s | 4.9 s | 14 s |
| The last quarter | 0.43 s | 6.4 s | 1 s |

A profile ran on every machine all day.

| Found | Evidence |
|---|---|
| **The opening waits for fresh memory.** | The worker node's threads were a third busy for 3 s, and two fifths of that was the kernel clearing pages. Its link carried 47 MB/s, of the 150 that it can. We take the idle time for the host backing those pages, which was not proved. |
| **All other late alerts coincided with one keeper's host.** | From second 235 to 260, and from 317 on, it withheld 1.4 to 2.6 cores from a machine that used 0.6 to 1.4. The repair ran at twice the traffic's pace in that time, with workers 60% idle, and at over five times once it ended. |
| **That keeper kept its leads.** | It gave up none in the first span. In the second, its journals left after 12 s and its partition after 22 s, and the partition came back 4 s later. |
| A wrong guess: that a node's windows for pulls and reports bound the repair. | The same windows carried five times the traffic in its last seconds. |
| Packing the flood's keys was a quarter of a worker node's CPU, 200 s after the flood. | The profile |

## Keepers read what their hosts steal
Every earlier sign of a slow keeper is a symptom: late beats, slow syncs, queues, waiting input. A virtual link suffers before any of those, and they vanish with the leads, which is why rests were needed.
The kernel simply counts the stolen time. A keeper now reads it each second, and sets it against the time that its machine used. A leader that loses more than it gets hands over to a member that loses half as much.

| Option | Verdict |
|---|---|
| Only while alerts are behind, as for waiting input | No. That guard is for keepers on one machine, which here read the same count and so never trade leads. |
| A lower limit | No. At about 1, in seconds 76 to 100, no alert was late. |
| Putting checkpoints off during a repair | Not built. They and the store's images were under a third of what keepers wrote in it, and a later failure would replay more. |
| Taking fresh memory ahead of an opening | Not built. Every idle node would then hold gigabytes. |

## The question at full size
Written before the machines were borrowed. With three keepers, one slow host is bad luck. With 40, some are always slow, and every alert waits for all journals and partitions.
Are those the tails of [the third table](where-the-time-goes.md), and its slow repair? The cluster and the 600 s are that table's.
