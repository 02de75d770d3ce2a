# Budgets of instructions in CI
**Problem.** The cost of a packet doubled between the first version and 0.6.0, in steps that no timing on a shared machine could see.

| Option | Verdict |
|---|---|
| CPU time against a limit | It varies by tens of percent with the neighbours, so it would fail by chance. |
| Hardware counters | This virtual machine has none. |
| A benchmark that calls the encoder | Exact, but it misses whatever grows around the encoder, and breaks with each change of that interface. |
| **Cachegrind on the release program** | Chosen. `seine ingest` runs against a real cluster, and only its own process is counted. |

The program crashed at once under Valgrind: rustix asks the kernel for the auxiliary vector, and gets Valgrind's. It now asks the C library.

Three runs of 79953ad9's code, on a busy machine, in instructions a frame:

| Trace | `detect` | Ingress |
|---|---|---|
| `campus` | 3,010, 3,011, 3,005 | 1,988, 2,015, 1,986 |
| `today` | 5,063, 5,073, 5,075 | 2,051, 2,112, 2,069 |
| `attacks` | 12,399, 12,383, 12,382 | 2,235, 2,218, 2,185 |

`detect` varies by 0.2%. Ingress varies by 3%, probably because it takes a turn for each answer of the cluster. Hence margins of 10% and 20%. No second compiler or processor was tried.
A count far under its budget fails nothing, since a gain must not break CI. So somebody has to renew the budgets to keep it.

The first budgets were taken an hour of speed work later. `detect` then took 2,661, 4,265 and 9,264, and ingress 1,420, 1,531 and 1,978.
