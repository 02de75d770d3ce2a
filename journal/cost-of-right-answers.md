# What the fixes after 0.5.0 cost
They were timed together and not singly, so this shows where the speed work starts, and not what each fix costs.

**Method.** `seine bench -r gen:seed=1,rate=2M,seconds=20,taps=4`, with and without `carrier`. Old and new ran alternately on an idle machine. Each figure is one run, in ns of the cluster's CPU for a packet.

| Commit | Mix | 0.5.0 | New | Workers' part | Journal bytes a packet |
|---|---|---|---|---|---|
| 446a815f: the TCP engine, copies, streams and incidents | Default | 605, 601, 554 | 596, 632, 665 | 91 to 112 | 6.5 to 7.2 |
| | Carrier | 1,446, 1,715, 1,581 | 1,618, 1,536, 1,762 | 297 to 364 | 21.7 to 23.6 |
| 5c72c811: also typed rows, lists, reshapes and the later fixes | Default | 717, 644, 637 | 759, 711, 749 | 101 to 137 | 6.5 to 7.9 |
| | Carrier | 1,846, 1,794, 1,606 | 1,891, 2,011, 2,586 | 332 to 458 | 21.7 to 26.6 |

The runs of 5c72c811 were release builds on a virtual machine with 32 AMD EPYC cores, and their workers' parts are medians. In the third new run the cores waited 17 s for their host,
against under 3 s in the others. Every run had the reference's 482 alerts, within 0.67 s. The reference itself has slowed more than the cluster:

| Mix | The reference in 0.5.0 | In 5c72c811 |
|---|---|---|
| Default | 381, 401, 397 | 516, 539, 695 |
| Carrier | 920, 1,088, 1,118 | 1,769, 1,562, 2,477 |

## Where `seine detect` spends more
Release builds of 0.5.0 and 5c72c811 ran `detect -r gen:seed=5,rate=300k,seconds=10,cut` alternately, on one core of a busy machine. They took 1.58, 1.64 and 1.65 s of user CPU, and 1.89, 1.91 and 1.83 s.
`perf` then sampled three more runs of each. These are ms a run, by the crate of each symbol.

| Crate | 0.5.0 | New | What grew most |
|---|---|---|---|
| `rules` | 287 | 388 | `Evaluator::run` by 25, and `queue_event` by 13 |
| `flow` | 281 | 353 | `is_copy` by 19, and `take_all` by 14. Reading TCP segments takes about 10 in both. |
| `protocols` | 51 | 88 | `keep_of_datagram` by 9, which the test for copies calls |
| `model`, `detect`, `capture`, `decode` | 437 | 514 | The vector loops by 26, `sketch` by 23, and `push_other` by 13 |
| The generator | 350 | 361 | |
| Libraries and the kernel | 284 | 325 | `memmove` by 21 |

No function has a tenth of the growth, and differences under about 10 are noise. The rules and the test for copies are the first places to look.
