# A tunnel's fragments, with no guess

**The problem.** A source guessed twice, and each guess had an edge.
- It *learned* that a tunnel was split over taps, from two first fragments and 0.1 s. A restarted ingress had to learn again, so the cluster missed a scan that `detect` named.
- In an overload it remembered the pairs of 4,096 first fragments, and let a few strays in on credit. With all fragments reversed and a quarter of the pairs kept, the credit ran out: 505 pairs were cut beside 1,118 whole ones.

| Option | Result |
|---|---|
| Reassemble on the workers | [Built earlier](split-tunnels.md): 1,676 bytes of journal a datagram, against 28. |
| Accept every later fragment in an overload | Not built. A flood of them would be beyond shedding. |
| **Open every first fragment at once, and reassemble before shedding** | Chosen. `split_tunnels.rs` and `tunnel_routes.rs` are gone, and so are the receipts' lists of single frames. |

**Counting once.** The first plan was one bit, "seen before", on the whole packet. That is enough for TCP, whose numbers drop the repeat, and for `packet`. It is not for a pattern in a UDP datagram: one in the
first fragment matched twice, and to skip the second search would hide one in the rest. So the packet says *how many* bytes were seen, and a match counts only if those do not hold it.
To work that number out from the held fragments was wrong for three or more, since the middle ones are held and not read. The source stores it with the datagram.

**An inner fragment is not opened early.** The first copy of a byte wins in its own datagram, so a cut copy would keep the whole one out, on every tap. On a split tunnel such a packet is now not read at all, where its start was.

**Floods are still refused before reassembly.** To hold a refused flood's fragments would put them into a file's journal, with the source's state. A spool is culled after both, so a share in a receipt says which order applied, and
old receipts keep their meaning.

**The cost.** One more record for each packet that a tunnel fragments, and three bytes in the second.
