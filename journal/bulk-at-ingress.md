# Bulk traffic at ingress
**Problem.** Four packets in five have no byte that a rule reads, and the encoder still took 130 to 200 ns a frame.

**Method.** `examples/encoding` in `crates/batch`, with `seed=7,rate=500k,seconds=6,taps=1`, the same with `carrier`, and 2 GB of real flows. Builds without LTO ran on one core of a machine with a load of about 100.

The profile was flat: writing records took a fifth, decoding an eighth, and checksums 6 to 12%.

| Guess | Mix | Before, ns a frame | After | Kept |
|---|---|---|---|---|
| A segment that only moves its direction on needs no `Packet` and no tail. A first pass takes those, and loads the others' payloads meanwhile. | Default | 139, 127, 126 | 116, 111, 109 | Yes, 7ea0a62f |
| | Carrier | 179, 208, 154 | 150, 190, 142 | |
| | Real | 235, 200, 179 | 178, 180, 178 | |
| The sieve can do with fewer loops, and a direction whose hole is filled can go back into its slot. | Default | 129, 134, 135 | 122, 130, 132 | Yes |
| | Carrier | 196, 187, 172 | 198, 190, 172 | |
| | Real | 277, 276, 285 | 282, 280, 289 | |
| Prefetches wait for room, so frames and payloads should load into the second cache. | Default | 181, 170, 173 | 180, 170, 172 | No |
| | Carrier | 156, 152, 163 | 154, 149, 163 | |
| | Real | 198, 177, 186 | 195, 177, 187 | |

The first pair ran by turns. That hid any gain under a tenth, so the others shared their core at once, and are their threads' CPU time. Summing a TCP header in two parts was in the second build too, and was taken out again.

## Not built
**One record for each quiet flow and batch.** Records without a body take 5.3 of the default mix's 7.9 bytes, 8.3 of the carrier's 16.3, and 3.8 of the real flows' 25.5. But only a worker knows that a flow is quiet.
If a SYN on its ports passes another tap, the flow starts anew, and the next packets decide its attempt and its contact by their own stamps and fingerprints. A summary lacks those, so alerts would depend on where batches end.
It could be exact only if the reference too ignored a direction's further packets in each slot of time.

**Sums only where copies could conflict.** The sum is a by-product of the checksum's verdict, which ingress needs for each start and each quiet segment of HTTP: junk in either place would make it ship too little.
Unread transfers were never summed.

**Fewer bytes of real flows.** 17 of their 25.5 bytes are on three ports: huge answers of DNS over TCP, WinRM's long lines, and Redis. That says more about test captures than about a carrier.
