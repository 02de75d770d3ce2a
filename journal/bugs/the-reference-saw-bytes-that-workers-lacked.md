# The reference acted on bytes that workers never got
**Found by** a comparison of a cluster and `seine detect` on mutated traffic (`verdicts/datagram-from-port-53-*`, `record-that-ends-in-zero-*` and `junk-reset-with-data-*`).

**How it showed.** With a network named, the cluster missed all ten hosts that called a listed address from UDP port 53. Only `detect` read a TLS record that ended in a zero, and only it took a RST with a wrong checksum.

**Cause.** Flows thinned a whole packet at one point on its way, and only for TCP. Whatever looked earlier saw real bytes in the reference and filler on a worker.
A datagram that was shipped only for its length had filler in the place of DNS's flags, and that has the bit of an answer.

**Fix.** Flows no longer have a way to a raw byte. All bodies pass `Thinned`, which gives filler until a payload is asked for, and then just what ingress would have shipped, by the same function. A close is always filled in first.
DNS takes no filler for flags, which also mends frames that are already in a journal.

To thin every packet as the reference reads it was the other way. It would also thin the bodies of HTTP that flows pass over by their length, which are most of what is searched.
One look at raw bytes is left, as a fast path: the reference marks a segment as dull if no probe can know its first bytes, which thinning keeps.

**Cost.** The reference now thins each datagram that it reads. [The design's entry](../one-way-to-a-byte.md) has the figures.

**Tests.** The three scripts, and `workers_equal_the_reference_on_mutated_traffic` in `testing/fuzz`.
