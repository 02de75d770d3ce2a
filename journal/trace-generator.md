# Making a trace cheaply, one tap at a time

## The problem
62 Mpps of 870-byte packets is 54 GB/s, so the large runs cannot use files. Each of 32 machines has
to make its own tap, and the two directions of a flow pass different taps. The aim was 30 ns a frame.

## The shape
A flow is a pure function of the seed and its route. A tap runs only the routes that pass it, and
drops the direction that it does not see. Scripts write a whole conversation at once into a calendar
of 1 ms slices, so a protocol is plain sequential code and a short flow needs no state. Each slice is
sorted when it falls due.

Long transfers are slots with a fixed pace, not random arrivals. A transfer lasts tens of seconds, so
arrivals would take that long to reach the rate, or would have to start in mid-stream, where Suricata
does not track them. This was reasoned, and arrivals were not built.

Held flows keep no state: a visit is worked out from the flow's number and the round. With a
handshake each, 40M flows would need 60 s of the whole of 2 Mpps. So seven in eight are met in
mid-stream, as by a tap that has just been switched on, and opening takes 32.5 s.

## Cost of a frame
`--example speed -- rate=62M,taps=32,tap=3`. The quiet machine ran each design alternately with the
first, three times. Instructions are Cachegrind's, over the first second.

| design | quiet machine, ns (first design beside it) | busy, faster machine, ns | instructions |
|---|---|---|---|
| 1. Sort 64-byte descriptions, write headers on the way out | 81-86 | 50-57 | not counted |
| 2. Write headers when planned; radix sort; touch due slots first | 66-71 (82-86) | 66-76, against 68-75 for 1 | 680 |
| 3. As 2, and each packet shares the head before it if it can | 64-74 (81-83) | 38-48 | 660 |
| 4. As 2, and long transfers send trains with one head | 54-57 (81-83) | 30-40 | 530 |

Design 4 stayed. It misses the aim, by a little on one machine, and by almost a factor of two on the other.

Wrong guesses:
- I expected the first design to cost about 25 ns, and the sort to be most of it. The sort was 13%,
  and the profile was flat.
- I took design 3 for a gain of a third, from runs on the busy machine, and its commit message says
  so. On the quiet machine it was no better than 2: it still made and tested each packet. It also made
  one-packet visits slower, 91-97 ns against 78-84. Trains skip the per-packet work, and skip the
  unseen direction altogether.

What is left is spread out: handing a frame over takes about 110 instructions, trains 110, and
sorting and far-off packets 90.

## Checked against other readers
Suricata with its parsers and stream events on found two faults that our own decoders could not see.
TCP timestamps over 2^31 made it reject 11,570 packets in a trace with 11,675 resets. With smaller
ones it still rejected 225 resets, until resets lost their options. It now reports no protocol anomaly
and no gap in 676,000 packets. Wireshark flagged UDP checksums of 0 over IPv6, now a stand-in value.

The share on read ports was first dealt out of one pool of slots. At 100 kpps, with 14 slots a route,
it came to 9.4% instead of 5%. Cleartext transfers now have slots and a rate of their own.

## The mix
The targets are the published figures of one campus uplink (AGH, 2015). That study counts each
direction as a flow. Here a flow is both directions, so there are more flows for each packet.

| Property | Target |
|---|---|
| Bytes in a packet | 871 |
| Packets in a flow | 79 |
| Flows of one packet | 48% |
| Packets in the largest 0.55% of flows | 86% |

The generator aims at these over a minute or more. A short trace sees only part of each long flow, and `flows=N` makes
the average flow shorter. `cargo run --release -p seine-trace --example mix -- SPEC` prints what a spec gives.

| share of flows | what they are |
|---|---|
| 15%, 5% | SYNs that get no answer, and that are refused |
| 21% | UDP datagrams and pings that get no answer |
| 12% | backscatter, keep-alives and late FINs |
| 20% | DNS through 16 resolvers: 10% NXDOMAIN, 1% over TCP, 1% fragmented |
| 4% | NTP and answered pings |
| 17%, 5% | web over TLS or HTTP, and over QUIC. HTTP has browsers' headers, text and binary bodies, a quarter of them chunked |
| 0.6% | SMTP, IMAP, POP3, FTP, Telnet, HTTP Basic and SSH sessions; 8% of cleartext logins first mistype |
| about 0.6% | long transfers of 1 to 58 MB: TLS, QUIC, HTTP and calls |

Two million subscribers and two million servers are chosen by Zipf's law. The busiest 64
subscribers are NAT addresses, with 7% of the subscribers' flows. Of TCP data segments, 0.6% are
sent twice and up to 0.4% are overtaken. Of web flows, 1% have one direction on no tap.

## Held flows
`flows=N` opens N more TCP flows and keeps them alive to the end. Opening takes 80% of `rate` for
1.63 × N / `rate` seconds: at 2 Mpps, 4.1 s for 5M, 8.1 s for 10M and 32.5 s for 40M. Keeping them
alive then takes about 5%, or 9% for 40M. Other traffic gives way, so the rate stays the same.

One in eight shows its handshake, and the rest are met in mid-stream. One in 256 is always waiting
for the verdict on an FTP password. Another one in 256 has a hole in its HTTP stream for 4 s at each
visit.

## Today's traffic
**Problem.** Speed work had been tuned to two mixes with 20% IPv6, little QUIC, hellos of one segment, and no scanners but the planted ones.

**Design.** `today` is only a name for five settings, so that each can be varied, and a spec prints them all. A draw is made only where a setting is on, so three earlier specs give the same bytes as before.

| Aim | Setting | Measured at `rate=500k,seconds=14` |
|---|---|---|
| 40% of packets are QUIC | 37% of the encrypted flows. The first guess, 43%, gave 44%. | Within 38 to 42% |
| A third are IPv6 | `ipv6=33%` | Within 30 to 35% |
| The busiest 1% of scanners send 81% of probes | 30,000, each in a /24 of its own | Within 79 to 83% |

The scanners' rate, one probe for two passing flows, and the half of the hellos with a post-quantum key are assumptions. The scanners have no exact plan: the busiest must be named, and the rest may be.
