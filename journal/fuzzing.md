# Fuzzing the parsers

## The problem
The parsers had random tests only: damaged samples, and babble from a vocabulary. Those cannot learn their way past a
length or a magic number, and each new protocol needed a vocabulary of its own.

## Choices
| Question | Chosen | Why not the other |
|---|---|---|
| Where the targets live | A library in the workspace, with libFuzzer behind a feature | In a separate `fuzz` workspace, the usual lints and tests would not notice a target that no longer compiles. |
| Binaries | One, which takes the target's name from the environment | One for each target repeats a manifest entry and a file eight times. |
| Seeds | Made by code at each start, with a test that they still parse | Saved seeds go stale at a change of format, and the target then fuzzes only its first error. |
| Several frames in one input | Cut at a marker | With length prefixes, one inserted byte spoils all later frames. |
| The spool | The target encrypts the fuzzer's bytes as records | Raw bytes never pass the authentication tag, so only the framing would be tested. |
| What fails a run | A panic, an overflow, a sanitizer's report, and any difference between what whole and thinned packets give | A byte that thinning wrongly drops is a missed alert, and no crash. A test shows that the comparison fails when payload is left out. |

## The run
Each target had one core of a busy 32-core machine, with AddressSanitizer and overflow checks. All had 3 minutes, some had
about 3 more, and then all had 5 on commit 7aca379, starting from the corpus so far.

| Target | Inputs in the last 5 minutes | In all | Edges covered |
|---|---|---|---|
| `capture_file` | 720,000 | 1,345,000 | 2,179 |
| `frames` | 112,000 | 221,000 | 14,228 |
| `protocols` | 51,000 | 124,000 | 14,713 |
| `rules` | 91,000 | 382,000 | 24,312 |
| `batch` | 149,000 | 246,000 | 12,602 |
| `checkpoint` | 748,000 | 909,000 | 11,991 |
| `store` | 758,000 | 1,627,000 | 4,099 |
| `spool` | 708,000 | 1,354,000 | 3,079 |

It found one bug. A checkpoint whose count of frames was near 2^64 overflowed at the next frame. Only builds with overflow checks
panicked, and a real checkpoint is authenticated. The count now wraps, and a test holds that.

## What it does not show
- `protocols` and `frames` run only 170 to 370 inputs a second, and were still finding new edges. They deserve hours. Each input
  builds a new encoder, so that a crash can be repeated from its one file. We guessed that compiling two patterns for each
  input was most of the cost and moved them to `rules`. That doubled the rate of `frames`, and gave `protocols` only a third more.
- The seeds have no compressed files, and only the generator's eleven encapsulations. The fuzzer must find the others by itself.
- The seeds are all in the present formats, so the readers of version 1 are reached only by chance.
- The replicas' log files, the groups' commands and snapshots, and messages between nodes have no target. The simulator
  and the replica's tests damage those at random.

## Other seeds of the cost search
| Seed and origin | Price | Cause | Change | Then |
|---|---|---|---|---|
| 2, SSH | rework 88 | Each held segment searched the queue for the one that it waits for. | It first tries its neighbour's, and the passes take no branches. | 25 |
| 4, FTP | memory 33.5 | A line of one byte took a whole place in a queue. | Places beyond 256 must be earned by 8 bytes each. | 25 |
| 2, Redis | rework 81 | Lines of two bytes passed for ciphertext, and each cost three readers two calls. | Such a segment is not opaque. | 9 |
| 3, TLS | rework 136 | Copies of empty lines were thinned as HTTP, and each line made three ranges to sort. | A run of empty lines is one range, and a range joins the one that it goes on from. | under 55 |
| 2, SMTP | rework 92 | FTP, SMTP, POP3 and Redis all read `AUTH`, each byte by byte into a vector. | Words are taken in runs, and a verb is a number. | 67 |
| 3, SMTP | rework 86 | Five readers each started a search for the end of each empty line. | They look at the first 16 bytes first. | under 55 |
| 5, HTTP | rework 90 | A copy of one byte was clipped against 32 others, through calls that were not inlined. | Plain arithmetic | under 55 |

Each change sends the search another way: the last two appeared once the two before were mended. None of those four searched a queue. A long run-up only switched on more readers, which counts as rework too.
Seeds 1 to 3 now pass whole, and so does rework for FTP, SMTP and HTTP with seeds 4 to 9, at up to 72 of 80. So another seed may still pass the limit.

With the wait for a late handshake, seeds 1 to 3 find at most 362 of 400 in work and 76 of 80 in rework, so the short lines of J67 stay mended. Seed 3 now finds memory of 35.1 for FTP's port, with
pipelined `AUTH` lines of 15 bytes. Four readers took those lines at once, a place in a queue took 40 bytes, and each queue doubled as it grew.
Places are now earned by their true size, and a queue grows by a quarter. That seed then finds 20.2, and `pipelined_commands_keep_the_bound_on_memory` pins it.
