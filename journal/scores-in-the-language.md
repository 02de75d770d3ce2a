# Scores, shared definitions, and the DNS rules

## The problem
The rules weighed failures against successes in two capped tables, so about 100 good connections hid a scan of any size, and every
honest client took memory. A sketch with a plain number mended both, but its score never faded while a client kept missing.

## How a score fades
The options were weighed on paper. Only the last was built.

| Option | For | Against |
|---|---|---|
| Halving each window | One number and one time | 25 misses in 60 s no longer reach 25, so `threshold` and `window` change their meaning. |
| A steady leak | The same | A scan of 10,000 thresholds takes 10,000 windows to fade, and alerts in each. |
| Each point fades after a window, and a success takes back the newest | It is exactly the greatest sum of a span that ends now, so a rule's price is one line. | A slot for each failure, and a cap would decide comparisons again. |
| **The same, with the points of 1/64 of a window in one slot** | At most 65 slots, and no cap | A point may last 1.6% longer. It never fades early. |

It is the old counter with two changes, so it needed no new saved form. A test holds it between the two exact sums.

Definitions and templates are expanded by the checker. Events derived from others would also have shared tables among rules, but
would have needed the analysis to look across rules.

A `keep` that could decide is an error only where the command line takes new rules. Nodes compile stored rules without that check.

## DNS
`nxdomain_burst` weighed answers on each pair's worker, which saved updates but needed an exception for resolvers, whose misses and
answers come from different servers. Now every good answer goes to the store, where it finds no entry for most clients.

A tunnel has no successes to weigh. We tried three ways to spare a CDN's one-off names and a block list's hashes:

| Idea | Result |
|---|---|
| Short names under the same domain lower the score | Dropped on paper: a tunnel's own polls would excuse it. |
| The span from the first to the last byte that differs from the name before | Dropped on paper: a CDN alternates a label at the far end, so the span covers the name. |
| **The number of bytes that differ from the last name of that length** | An id has at most 32, and a reversed IPv6 address too. It also stands in for a set of distinct names. |

A tunnel whose only new bytes are one label of 52, before a label with an underscore, still sends the packets of a block list's client.

Two runs of two hours with 2,000 lookalike flows a second, 281M frames each, raised no false DNS alert and named every planted attack.

One of four later days missed a planted tunnel of exactly 50 names. By estimate, one name in a million with 48 hex digits agrees with the one
before it in 14, and so passes for a look-up. A name is now compared with the two before it.
