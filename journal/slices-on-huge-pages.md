# Slices on huge pages
**Problem.** One prefetch in `Slices::put` took 44 of a real frame's 1,226 ns, and the store of a gauge 26 of 719 on `today`. A second prefetch on the same page took a twentieth as long. So they waited for the page's address, and not for the line.

A chase of pointers over 8,192 pages confirmed it: 117 ns a step on small pages, and 14 on huge ones. The heap's first 256 MiB have small pages, and each shard had two buffers there. [The method](ingress-by-its-instructions.md) is that of the other changes.

| Option | Result |
|---|---|
| The whole heap on huge pages from 8 MiB on (e2a9f199) | The encoder took 0.85 and 0.87 with huge pages, against none at all. But that had also taken the tuples' page away. In a whole run of 4M real frames the slices fell from 100 to 66 ns, and **clearing fresh pages rose from 11 to 59.** |
| Chains of small blocks | Not built. A slice would no longer be in one piece. |
| **All rooms in one mapping.** One that is full moves to the end, and after each batch all are laid out anew with a quarter to spare. | Chosen. The encoder took 0.89 and 0.90 on `today`, and 0.92 and 0.98 on real flows, with the heap on small pages. |

The first option's fault is that this machine's host takes free pages back, so a fresh huge page costs about 2 ns a byte. Ingress passes about 100 MB of batches through its heap, and reads those in order, so they gain nothing.

The mapping has small pages while a batch needs under 256 KiB, so a quiet tap takes no more memory than before. A busy one keeps up to 16 MiB for each thread, where each shard could keep 1 MiB.
