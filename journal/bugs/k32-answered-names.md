# K32: `domain_flood` named a client whose every query was answered
**Found by** the check of field use, in bursts, and with NSD and dnsperf on port 5300.

**Cause.** Ten queries on their way were debt enough. Queries are read on any port, and answers only on 53.

**Fix.** The last second's queries are left out of the debt, and only port 53 counts. Asking that the debt has lasted would not do: at 1,000 queries a second
and 30 ms it never ends. Names to a server that has not answered at all are counted from the start, and judged after a second, so a short flood is still named.

**Cost.** An unanswered flood on another port is not named, since reading answers there would ship more of every such datagram.
At a server that has answered some of the client's random names, a flood's first second does not count.

**Test.** `queries_that_are_on_their_way_are_no_flood` in `crates/rules/tests/dns.rs`.
