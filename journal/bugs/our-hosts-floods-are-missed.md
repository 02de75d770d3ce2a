# The rules for our own hosts missed floods that the manual promised
**Found by** a tester of 0.7.0, who sent what the manual's "to stay unnamed" did not list.

| What was missed | Cause | Fix |
|---|---|---|
| 8,800 fragments a second | A datagram counted as one packet. | A datagram counts its fragments, in bits of its notes that were free. |
| ICMP's errors, echo replies, RSTs and SYN-ACKs | They are no tries, so they raised nothing. | `stray_answer`. It weighs a fifth, since a server that is seen one way looks the same, and nothing while the other side's tries provoke it. |
| ACKs from one port, which the victim resets | They joined a closed flow. | They are repeated tries. |
| Mirai's GRE | Rules saw only the made-up addresses inside. | Each `tunnel_probed` counts for the tunnel's sender. |
| SSDP that answers from another port | Only the services' ports were measured. | An answer of SSDP or WS-Discovery is known by its start, and counts if that pair has had a request. |
| Mirai's scan through NAT64 | The IPv4 Internet was one /64. | A translated subnet is a /120, also for floods and amplifiers. |
| A beacon of 10 minutes with jitter | Its count was forgotten after 11 minutes. | It is kept for 13. |

**Cost.** With a network named, stray answers are events, and each inbound miss costs `flood_source` a look-up. The manual now gives 5,000 a second for stray answers, where it promised 1,000.

**Left.** A flood in a tunnel counts only by its tries, so one whose inner flow never changes names the inner address.

**Tests.** `floods_of_answers_…`, `a_host_that_is_flooded_…`, `answers_from_another_port_…`, and the six scripts in `verdicts/` that end in `-missed.py`.
