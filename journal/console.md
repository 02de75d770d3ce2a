# A console and metrics that cost nothing while nobody looks
## The problem
The figure that counts is packets per CPU-second, and a local cluster may have hundreds of processes. Yet the page must search a million alerts as one types, and metrics must work when the cluster does not.

## A node's own figures
- **Ask each actor at a scrape.** Free when idle, but a stuck actor then hangs the very request that should report it. Not built.
- **Atomic counters in the cluster's logic.** They would put shared state into code that the simulator runs as pure functions. Not built.
- **Each actor leaves a description in a slot**, on a turn that it was taking anyway, at most four times a second. Chosen. The slot's age is the health check.

A worker node's `http` thread was scheduled 0 times in 10 s without a scrape (`schedstat`). Prometheus 2.42 scraped nine nodes every 2 s through two rescales and a killed keeper, and `SeineKeeperDown` fired. Worker nodes do not serve the cluster's figures: each scrape would be a question to control's leader, and a status lists every node, so the load would grow with the square of the pool.

## Searching alerts
This design has since been replaced: see [alert-search.md](alert-search.md).

On 975,840 alerts, with the development build on a loaded machine:

| Design | A search | Cost when nobody looks |
|---|---|---|
| Scan the log for each search, as `/api/alerts?rule=x` does | 2.4 s | none |
| Send all to the browser | not built: 736 MB of JSON | none |
| An index in the alert log's replicas | not built | 100 MB on each keeper, and work for each alert |
| An index built at the first search and dropped when idle | 4 to 49 ms, after 4.2 s to build it | none |

The last is chosen. It has no inverted lists: rows of 16 bytes and the text end to end, scanned with `memmem`, were fast enough, and they find any part of an address. A search by whole words of the subject splits each row and takes 84 to 127 ms; the page does not use it. Evidence is left out to keep the index small.

`seine alerts` prints the same log in 3.1 to 5.2 s. Its profile is flat (the largest entry, JSON escaping, has 15%), so I left it.

## The plot of delay was wrong at first
It plotted the status's `lag_ms`, the age of the oldest unsaved step. In the first screenshot, at 200,000 packets a second, that was a flat 0 ms: a step is saved long before the next begins, and each sample fell in between. Control now also remembers how long the steps of the last two seconds took. At 1.4 Mpps the plot shows about 20 to 50 ms, with a peak of about 110 ms.

## The page
Plain modules and no framework, so the binary embeds the source files and `cargo install` needs no Node. The map is one canvas. With a made-up status of 1,000 nodes and 5,000 shards, a refresh takes 21 ms of the browser's main thread without a GPU; the 0.9 s flight after a move keeps that thread busy throughout. Plots keep their history in the browser, so a new page starts empty. The alternative was a sampler on every keeper that never sleeps.

## Credentials
Client certificates from the cluster's authority would need no new secret. But its certificates name no hosts, so no browser would accept the server, and a worker's cannot serve at all. So HTTP takes the operator's own certificate and a file of tokens. Basic authentication makes the browser ask for the token, so there is no login page, cookie or session to get wrong.

## Text from attackers
User names and domains come from attackers. The page only ever makes text nodes of them, and its content security policy forbids inline script, other origins, and turning any string into markup. It asks for the status once a second, and only while it is in view.
