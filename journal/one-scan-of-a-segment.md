# Ingress: one scan of a segment, and short paths for the rest
**Problem.** Ingress took about 330 ns a packet on files of the carrier mix and 400 live, where the roofline is 38. The aim was under 100. **It is missed.**

All times here are CPU ns a packet of `seine bench`, on four cores of a 32-core EPYC that had a load of 120 to 210. Only the ratios mean much. The old build is faf34aa5's release, and the new ones have the profile `profiling`.
Carrier is `seed=5,rate=1M,seconds=20,taps=4,cut,carrier`. Real is 1.07M packets of flows from nDPI's and Zeek's captures, so it includes the start.

| Share of ingress before | Carrier | Real |
|---|---|---|
| Searching payloads, in six to ten passes for each segment | 5% | 35% |
| Cut datagrams, which took the full decoder | 10% | 0 |
| Admitting and digesting, a frame at a time | 13% | 10% |
| Writing records | 14% | 4% |
| The kernel | 16% | 30% |

## Changes
| Change | Its own gain |
|---|---|
| **One scan.** Each pick had its own pass. Now protocols declare marks of four bytes, which one pass finds with the line ends and zeros. Only SSH's and TLS's headers keep passes, on segments with two zeros in a row. | Real: 797 and 901 became 638 and 544. It has no cut datagrams, so this is nearly all the scan's. |
| **A datagram that is cut after its header is plain.** The columns wanted six bytes of payload for the fingerprint. | The 10% above left the profile. |
| **A file's burst is admitted whole** if its times ascend within all bounds, and digested in one call. | The loop's 6.7% became 0.8%, of which some moved into the digest. |
| The frames that are taken one by one go kind by kind. | Not measured apart |
| Those four together | Carrier: 219, 217 and 232 became 170, 170 and 174. The first row's old build also lacks [the new thinning](omitted-bytes.md). |
| **Each shard's writer and next line are loaded ahead.** | Files: none (170, 170, 200). Live: 445, 419 and 428 became 419, 393 and 376. |
| The digest of a short frame takes no branch on its length. | 8.2% became 7.5%, which is within the noise. |

Under Valgrind, with AVX2, the first four took ingress from 2,098 to 1,365 instructions a frame on `campus`, from 2,176 to 1,443 on `today` and from 2,255 to 1,865 on `attacks`.

With all changes, in three alternating runs against faf34aa5: the carrier mix took 170, 182 and 198 against 231, 241 and 227, and real flows 685, 572 and 563 against 788, 647 and 657.
Real flows gain less than the scan did, since their short records are now searched and shipped. Their journal grew from 29.2 to 30.2 bytes a packet.

**Live there is no gain.** At 150 kpps, side by side, the old build took 410, 393 and 341, and the new one 419, 393 and 376. A tap that rests for 20 ms on so loaded a machine finds every line cold, and the table of tuples is now four times as large.
That rate was all that the sender could reach. A busy tap on a quiet machine was not measured.

## Not built
| Idea | Why |
|---|---|
| Mapping files, to spare the kernel's copy | The digest reads every byte, so the copy's read of memory would only move. A file that is cut would end the process. The copy is 19% on real flows, and finding its pages 9%. |
| Spooling only what the journal does not take at once | An earlier trial gained 17 to 36 ns. It holds the ring longer, which needs a sweep of the simulator that there was no time for. |
| One loop for narrow and wide tuples | Its two tables need a check of their own, for about 3 ns. |

## What stands in the way
No step of a file's ingress now takes over 12%: writing records 11, the kernel's copy 8, the digest 8, decoding 7, thinning 6, parsing the file 6, and first touches of memory up to 8.
Under 100 needs fewer steps, such as one loop that parses, digests and copies headers, and batches that are written in place.

## Bytes
| Step | Paced | At full speed |
|---|---|---|
| faf34aa5 | 17.6 | 16.3 |
| Short records and the server's hello have bodies | 17.9 | 16.5 |
| 65,536 slots for tuples | 17.5 | 15.1 |
| A stamp of up to 4 ms in three bytes, and no body for a segment whose record goes on | 17.2 | 14.8 |

**The aim of under 17 is missed when paced.** Thinning the full segments that go to SMTP's ports would save 0.27 more. It was built and undone: a padded AUTH on port 25 became an anomaly, where it is a login.
