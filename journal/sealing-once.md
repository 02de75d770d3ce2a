# Sealing a batch once

## The problem
In 5a64161 a journal byte was encrypted or decrypted eleven times: at both ends of four connections, and for three disks. Each TLS end also copied it
twice. Three copies and delivery took 7.6-9 ns for a byte, and the carrier mix has 15 bytes a packet.

Figures are ms of CPU a second, from a paced file of the carrier mix at 1 Mpps (15 MB/s of journal), under one rule that keeps no state. They are from two cores
of a busy virtual machine, and only clusters that ran side by side compare.

## Options
| Option | Verdict |
|---|---|
| One key for all journals of a cluster | Every keeper and worker would hold it, and one leaked access folder would open every disk. |
| Kernel TLS | It saves copies but no cipher, and the disks would still encrypt. |
| Keepers check only a CRC | Anybody on the network could get junk committed, and accepted packets would be lost. |
| One tag for a batch | A worker pulls only its shards' slices, and could not check them. |
| **A random key for each batch, a tag for each slice, and one over all** | Chosen. The key goes wherever the plaintext went, so there is no key to hand out. [The argument](../crates/encryption/README.md) is short. |

- A tag adds 16 bytes to a slice, which is 0.5% at this rate. Under 256 bytes a slice it is not worth that. The unsealed path has to exist anyway, for earlier formats.
- `ring` authenticates associated data one block at a time, so GMAC there is slower than decrypting. `graviola` does it in AVX-512. A test holds the two equal.
- A record's sealed bytes start on a page, in the frame and in the file, so a direct write takes them with no copy. That wastes 2 KiB a batch.
- The first version let a worker start again from its checkpoints when a slice did not open, so one flipped bit on the network cost a replay. It now pulls again within TLS.
  It also left the record's kind outside the tag, so a sealed record could be passed off as a plain one.

## Result
| | Keepers | Of that in the kernel | Sleeps a second |
|---|---|---|---|
| 5a64161 | 115 | 48 | 667 |
| Sealed once | 85 | 56 | 623 |
| 5a64161 at 0.01 Mpps | 26 | 15 | 231 |

With [the later changes](rounds.md) and LTO, three runs side by side, on a machine with a load of 70. A byte's cost is the slope between the two rates, in keepers only.
The new build's runs hold checkpoints, which it spreads evenly, and the old one's hold none.

| | At 1 Mpps | At 0.1 Mpps | ns for a journal byte |
|---|---|---|---|
| 5a64161 | 134, 164, 124 | 42, 39, 37 | 6.7, 9.2, 6.4 |
| Now | 106, 129, 96 | 54, 47, 47 | 3.9, 6.1, 3.6 |

**That is 1.5 to 1.8 times as cheap, and the floor was 2.** Sealing and opening take about 0.3 ns more at each end, where TLS did before.
What is left is three sends and three receives in the kernel with their wake-ups, three passes of GMAC over cold memory, and three writes.
A round's fixed cost is higher than in 5a64161, which had previews. On the default mix at 0.3 Mpps with all rules, young keepers took 95 against 71, in one run.
