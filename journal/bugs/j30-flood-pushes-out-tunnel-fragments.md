# J30: a flood of fragments pushed out a tunnel's
**Found by** the independent check of detection. With 40 MB of one host's lone fragments between the outer fragments of a VXLAN sweep, the sweep went unnamed.

**Cause.** Beyond 32 MiB a source gave up its oldest datagrams, whoever had filled the room.

**Fix.** It gives up the oldest of the heaviest kind (tunnel, plain, or start not seen), and only one sender's if that has most of the kind.
Always taking the heaviest sender would be worse: under forged sources, that is the honest tunnel. The choice depends only on the held datagrams, so a resumed source makes the same one.

**Cost.** No change of format. A full source searches all its datagrams once for each 4 MiB that it frees. Not timed.

**Tests.** `a_flood_spares_the_fragments_of_another_kind_or_sender`, and `verdicts/tunnel-fragments-are-lost.py flood`.

**Many senders.** A flood of the same kind still pushed out the oldest. The choice now narrows further, to the receiver with most of them, and then to the senders that each hold about as many.
`a_flood_of_the_same_kind_…` opened 0 of 1 datagrams before. A flood in the tunnel's own name, or from senders of its size to its receiver, shows the same first fragments as the tunnel, so no choice can spare that.

**Open.** Outer fragments that pass different taps
are still not opened (the script with no argument): they meet only on a worker, which would have to hand the inner packet to another shard. [That was tried later](../split-tunnels.md).
