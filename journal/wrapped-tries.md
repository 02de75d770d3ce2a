# Wrapped tries count for both pairs
**Problem.** [The first design](searches-for-open-tunnels.md) guessed from one frame whether it was a search for open tunnels, and then left it wrapped. A host that mirrors itself sends the same frames, and lost the
datagrams that it received: a regression against fa3be70e. A search with unrelated inner addresses, or with a SYN in a frame, was missed. No function of one frame can tell these apart. Only the number of a sender's receivers does.

| Option | Verdict |
|---|---|
| A memory of tunnels at the source | On paper: a restart would change what is accepted, which thinning has just been freed of. |
| Two records for one frame | On paper: stamps, counts and checksums all take a frame for one packet. |
| Report every wrapped try to the store | On paper: one update for each flow of a mobile core, and one key for all of a GRE mirror's. |
| Count the receivers of each sender | On paper: a hub or a mobile core passes scans on to thousands. Their inner destinations differ, and a search's does not. |
| **Open every tunnel, ship the outer ends with what may be a try, and report those that get no answer** | Built. |

The report comes from the inner pair's shard, so the compiler no longer takes that event's addresses for a pair. A search may wrap one inner flow for all targets, so a try that turns round is reported for each new tunnel, and not only as its flow starts.

A balancer whose answers pass no tap has one inner destination too. It soon uses a tunnel twice, which takes eight off the score. With N backends chosen by a hash, that peaks near N / 18, so 150 spares up to about 2,500. Backends
that are taken strictly in turn are spared up to 149.

**Lists.** A SYN to a listed address is reported at once, when a search with unrelated addresses has shown one target. To wait would delay every such alert in a tunnel. So the first two are named, as any forged SYN is.
A forger could use the excuse to shield a site's bots, so a try that makes a contact always counts.

**Cost.** A try takes 15 or 39 bytes more, the general path of a slice, and a timer if it starts a flow. Answers from low ports and full datagrams, which are most of a mobile core's UDP, take none. It was not timed.

## One unrelated flow for all targets
Such a try was reported only as its flow started, so a sweep of 1,000 targets made one event. An unanswered flow now also reports each further tunnel.

| Option | Verdict |
|---|---|
| A note for each wrapped flow, as for those that turn round | On paper: a mobile core would keep one for each of its flows. |
| The first tunnel in the flow's record | On paper: it has no room. |
| **Notes only from an unanswered flow's second try on, and an event once they name a second tunnel** | Built. The sweep's second target goes uncounted. |

An overlay sends one broadcast through all its tunnels, so flows with a group's address report only their start. Flooded unicast shows the same frames as a search, and is named from 150 ends on.
