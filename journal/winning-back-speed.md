# Winning back speed after 0.1.0

## The problem
The work for 0.2.0 was allowed a quarter more CPU than 0.1.0 for the whole cluster. **That was missed: it takes 1.5 to 2.2 times as
much.** [Performance](earlier-figures.md#against-010) has the runs. The other limit, 12 journal bytes a packet with a
`tls_hello` rule, is kept at 7.2.

Figures are ns a packet. *Quiet* ones are from a virtual machine with AVX2 that ran nothing else. *Busy* ones are from one with
AVX-512 and a load average of 30 to 60, where one binary varies by a factor of two. Only figures in one row compare.

## Where it went
These are the first turn of the quiet runs, the least disturbed: four files of the default mix at full speed.

| | Ingress | Keepers | Workers | Updates a packet |
|---|---|---|---|---|
| 0.1.0 | 87 | 60 | 37 | 0.0066 |
| This build with the rules of 0.1.0 | 154 | 55 | 42 | 0.0066 |
| This build | 178 | 115 | 60 | 0.0122 |

So there are two causes, and each alone is over the limit.
- **Ingress, 65 to 90.** The digest is about 24. The rest is the loss of [skimming](skimming.md), and thinning by content.
- **The rules, about 80.** There are 1.85 times the updates, and three replicas apply each. A miss of one scanner takes 1.4 µs
  on a replica with a warm cache.

Generated sources hide much of this, since the generator is half of their cost: an earlier build showed only 29% with them.

## The digest
We looked for a way not to read every byte, and there is none. A copy must resume after the original has gone, and a file that differs
in any byte must not. Only something computed from all bytes at the first reading tells those two apart.

| Reading and decoding, five runs, busy | No digest | XXH3 | **NH** |
|---|---|---|---|
| Real flows | 32-34 | 43-44 | 38-39 |
| Default mix, from a file in small pages | 60-69 | 67-70 | 64-65 |

NH is the core of XXH3 without its classes of length, its scrambling and its finish. It gives a bound of about 2^-32 for any two
frames. We know of no library that has it alone, so it is 60 lines of our own.
- Our first version took 60 more than no digest. The compiler had not vectorised it as meant.
- Our first keys were SplitMix64 from the seeds 0 to 32. Some were exactly twice others, so two changed bits could cancel. The test
  that flips every bit found it.

On the quiet machine NH still adds 24 to the loop of ingress (97 to 121), although reading and digesting alone take 50. We guessed
that it waited for memory, and tried 11 other ways to prefetch: 3 to 32 KiB ahead, into each cache level, and line by line inside the hash.
None beat the present 120-123. No prefetching took 161-179.

## Kept
None of these was timed alone. Each took away a peak of a busy profile, so the figures are what there was to gain at most.

| Change | The peak |
|---|---|
| A download's ciphertext passes without a look-up, unless a small counting filter says that its direction is awaited or has a reader | Two cache misses, 30 |
| A draft stays in registers, and a written tuple lies in one cache line | About 6 and 8 |
| Checksums are summed in wide vectors, and UDP ports are compared in line | About 5 and 3 |
| One range test for a comparison with a constant, its negation and its guard; results zeroed together | The evaluator's own time, 13 to 25 |
| The reference reads payloads in its reader's buffer | Copies, a twentieth of `detect` |

The first needs no argument of its own. A source that knows nothing of a direction ships no such segment, so passing it is the same as its
going by another tap, which thinning must already survive. With the filter made to say no always, the property test fails.

## Tried without gain
- Prefetching the pair's history in the reference: 1,010 samples against 680, since most packets that look like a first answer are not.
- Building without jump tables, in case the evaluator's indirect branches were slow: 1,380-1,570 a scanner's update against 1,430-1,470.

## Not built
The gains are estimates.
- **Followers that only log** would save two thirds of the store, about 55. [Failover](keeper-cpu.md) is the obstacle.
- **Stop early for a subject that has fired.** A scanner's later misses still read a dozen tables, to decide an alert that
  is then dropped as a repeat. Asking first would save about a third of those updates' time.
- **Folding a flow's packets at ingress.** Decoding and encoding are about 70 of its 120, and most of it is for repeats.
- **Real flows ship 13 to 24 bytes a packet**, against 6, which triples the keepers' time. In the mix that we broke down, before the
  last changes to thinning, nearly all of it was text on ports that no reader has, shipped whole in case another tap saw its start.
- A live ingress was not timed. It has no digest, and never skimmed, but it shares the thinning and the encoder.
