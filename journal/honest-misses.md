# Misses that are no probes, and a contact that is a miss

## The problem
Captures that we wrote after operators' reports had the released rules name a DHCP server for its offers and for its pings, a mobile core for its End Markers, and
a resolver that tries DNS over TLS. A connect scan through Linux's SYNPROXY went unnamed. Each capture has a look-alike that must keep its verdict, so no
port could be excused: the sweep of port 68 sends real offers.

The first guess was that one memory of the address pair would end the four false alerts. It ends one. In the other three the dealing that explains the miss has other
addresses, so it lies in another shard: the request came from 0.0.0.0, the offer went to a relay, and the core's traffic has the subscribers' addresses.

Options without figures below were turned down by argument, and never built.

## A host that has just talked with a peer
| Option | Result |
|---|---|
| A table of pairs in each sweep rule | Seven rules would each write it for every contact. |
| Excuse every miss after any contact | nmap pings first, so its scan of the hosts that answered would be excused. |
| One entry for the pair in the history, good for two misses | **Chosen.** A ping and a bare handshake make none, and a further open port does not refill it. |

It is written when the contact is reported, where its line is already being loaded. To write it at the answer would be a cache miss for each flow. So the talk must begin before the
try: a resolver that sends its SYN just before its first query is not excused.

## Answers to a broadcast
| Option | Result |
|---|---|
| Join requests and answers inside `udp_sweep` | The second key moves all of its tables to the central partition. |
| A rule of its own, keyed by the transaction and then by the server | Still central, where only `scan_outbreak` may be. |
| A rule of its own, keyed by the service's port | **Chosen.** Each protocol's requests meet in one partition, so a flood of DHCP requests is a hot key there. That was not measured. |

An offer takes back the ping of its own address in `icmp_sweep`. Forged offers could then hide a ping sweep, so each kind has its check: one to a relay needs that relay's request, one to the
address itself counts in `answer_sweep` unless it was asked for, and a broadcast is not routed.

## A mobile core's notices
To know that two tunnel ends have talked, every tunnelled datagram would have to ship its route, and every connection would cost an update. Instead a message that GTP or PFCP never answers
is a miss only if it is refused, which is all that a scanner can learn from it. A scanner can send a notice before each probe to hide it. Four datagrams to a peer's port did that before.

## The SYN proxy
A contact is reported a second after its SYN, so there is time to see the closed port's reset. The flow's sixteen bits were all taken, but a handshake uses only one value of the count of
unanswered packets, so another now says that no data has followed. A quiet series could have cleared that for free, but its order within a burst is not kept, and the verdict would depend on batches.
To count every handshake without data was turned down too: a balancer checks the health of many ports of one node.

## Who asks
`listed_contact` had cases for DNS and SNMP. One event now serves 15 protocols. An event for answers alone was not enough: a listed reflector's answer to a host that then complains would look
like a swapped request, so the host's datagram must show that it asks.

## Cost
These changes, and those of [tunnels](searches-for-open-tunnels.md), [names](empty-answers-and-long-names.md) and [NAT64](nat64-and-lists.md), were applied alone to fa3be70e. They were not timed one by one.
`seine detect` read 20 s of `seine gen taps=1,tiny` from a file, on one core of an otherwise idle EPYC. Both builds had thin LTO and 16 units, and ran in turns. The figures are user CPU in ns a packet.

| Mix | fa3be70e, seed 9041 | New | fa3be70e, seed 5527 | New, with the tunnels' test inlined |
|---|---|---|---|---|
| `rate=500k` | 244-346 | 240-330 | 244-273 | 249-279 |
| and `carrier` | 416-523 | 444-613 | 439-659 | 470-544 |
| or `encap=gtpu` | 325-385 | 379-582 | 326-430 | 345-569 |
| `rate=10k,flood=150k` | 1,723-2,015 | 2,013-2,198 | 1,904-2,106 | 2,067-3,095 |
| `rate=10k,lookalikes=30k` | 1,094-1,403 | 1,209-1,458 | 1,137-1,807 | 1,127-1,549 |

The first seed had four runs and the second six. The noise is larger than most differences. By the best runs of the second, the mixes cost 2%, 7%, 6% and 9% more, and the last the same. By the medians
of whole runs it is 4% and 9%. Peak memory rose by about a tenth in the default mix and 5 to 25% with look-alikes. Both builds raised as many alerts in every run.

The likely cause is the pair's entry, which each miss looks up and each new talk writes. It was not profiled. To keep it in the cache line of the pair's services is the next thing to try.
