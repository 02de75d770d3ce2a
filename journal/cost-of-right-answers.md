# What the fixes after 0.5.0 cost
They were timed together and not singly, so this shows where the speed work starts, and not what each fix costs.

**Method.** `seine bench -r gen:seed=1,rate=2M,seconds=20,taps=4`, with and without `carrier`. Old and new ran alternately on an idle machine. Each figure is one run, in ns of the cluster's CPU for a packet.

| Commit | Mix | 0.5.0 | New | Workers' part | Journal bytes a packet |
|---|---|---|---|---|---|
| 446a815f: the TCP engine, copies, streams and incidents | Default | 605, 601, 554 | 596, 632, 665 | 91 to 112 | 6.5 to 7.2 |
| | Carrier | 1,446, 1,715, 1,581 | 1,618, 1,536, 1,762 | 297 to 364 | 21.7 to 23.6 |
