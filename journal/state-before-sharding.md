# State before sharding: outer fragments and SSH marks

Ingress must choose a packet's shard, and whether to ship its payload, before any flow exists. Two things cannot
be decided from one frame. Both live in `Source`, which the reference runs too, so the two cannot disagree. These
choices were made by reasoning and tests, not by timing.

## Fragments of tunnels
A tunnel's later fragments show no inner addresses, and over UDP they do not even show that they are a tunnel's.

| option | why not |
|---|---|
| Reassemble everything at the source | A plain datagram whose fragments pass different taps is never whole. |
| Reassemble everything in shards | The inner packet appears in the outer pair's shard, away from its flow. |
| Hold fragments until the first shows what they are, then release them | One frame would give many packets, with old times; and a tap that never sees the first never releases. |
| **Hold a copy and also pass it on, until a tunnel shows** | Chosen. |

The cost is one copy of each UDP fragment, and a tunnel's fragments that come before its first wait uselessly in a
shard for 30 s. A tunnel that a shard completes came over several taps: it is counted and dropped, since its inner
packet belongs to another shard.

This works only if the verdict on a datagram's start never changes when the rest comes. So no tunnel check compares
a length field with the datagram's end. A port is not enough either, because now and then a DNS reply goes
to a client port that a tunnel uses, and NXDOMAIN replies must not vanish. A packet is a tunnel when a well-formed
IP header is inside. ARP and LLDP count too: as plain UDP, a VXLAN endpoint's floods would look like a UDP sweep.

Held fragments are limited to 32 MiB a source. A limit per source, unlike one per machine, gives the same answer
on any cluster.

## SSH on any port
Payload is shipped by port, but SSH is known by its banner anywhere. The source marks a direction from `SSH-` on.
Other packets pay one byte comparison and one bit test, in a filter indexed by the two ports.

- **How long.** Counting bytes would let retransmissions and a mirror's duplicates use the allowance up, so a mark
  covers a range of sequence numbers.
- **A wrong first design.** A direction had one mark, and a banner outside its range replaced it, for reused ports.
  A test sent one forged `S` far from the stream, and the real session lost its mark. Marks are now keyed by the
  64 KiB region of their banner and cover that region and the next, so marks never displace each other.
- **Split banners.** `S`, `SS` or `SSH` alone starts a mark on probation, which the next bytes confirm or remove.
  PostgreSQL answers a TLS request with one `S`, and its next segment removes the mark.

Still open: a segment captured before its banner is not marked, and 262,144 forged banners in 300 s fill a source's
table. New banners are then counted, not marked. Port 22 does not depend on marks.

## Resuming
A restarted ingress must hold what the old one held. Saving everything with each batch would cost up to 32 MiB, so
the state is keys and values and only changes are saved. What comes and goes between two batches is never written.
Sweeps depend on packet time alone, and a property test saves and resumes at random points against a source that
never stopped.
