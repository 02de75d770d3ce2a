# Where rule state lives, and how handlers are sliced

## The problem
Authors write for one box. The cluster must give that box's alerts, with no round trip on the packet
path, for any rule that compiles: order-dependent ones, and ones that read a table under two keys.

## The representation
A handler has no loops, so the checker turns it into a list of guarded effects over one graph of pure
values. Variables vanish, a branch becomes a `Select` node and a guard, and equal expressions are one
node. Every analysis is then a short pass: "is this the same key?" is an integer comparison, and a
swap of client and server in a branch is still seen to be the address pair. All operators are total
(division by zero gives zero), so a value can be computed in whichever tier is convenient.

Reads change nothing, so they may run ahead of a condition that only the store can decide. That keeps
a pair table on the worker even when it is read for the evidence of a store's alert. And `a and b` is
split into two guards, so `guess_succeeded` tests its pair table on the worker, and an ordinary
successful login sends nothing.

## Three tiers
The starting design had a stage for each hop, and compile errors for what could not be split. Each
stage needs its own frontier in the cluster. Instead there are exactly three: the shard, one keyed
partition, and one central partition that sees its input in order and so can run anything. The only
program that is refused is a cycle of alerts. The price is that a rule with two unrelated keys runs on
one thread; of the 19 built-in rules only `scan_outbreak` does, and it runs on alerts. A design with
more stages was not built, so there is no figure for it.

A table's tier and routing depend on its own rule alone. Choosing routes over the whole rule set could
share more updates, but adding a rule would then move other rules' state between partitions.

## Sharing updates
Updates are replicated three ways, so their bytes count. A failed attempt touches tables keyed by
(client, port), (client) and (client's /24, port). Routing every address by its /24 (IPv6: /64) sends
all three to one partition with no knowledge of other rules, and they share one update.

| one-off IPv4 sources, three alternating runs | updates | bytes, without their order | store ns an event |
|---|---|---|---|
| an update for each handler | 3 | 56 | 1,122, 1,168, 1,212 |
| shared | 1 | 20 | 1,014, 978, 1,115 |

The cost is skew: a whole /24 lands on one partition. `subnet_scan` would put it there anyway.

## A wrong guess, which the property test caught
A handler that joins an earlier update overtakes the handlers in between. I reasoned that this can
only matter for a rule whose alerts others handle. Seed 97 of the first run of the property test
disagreed: a rule that *handles* alerts, and also handles the same event, sees whether its own handler
ran before or after the alert. Both kinds of rule now keep their place. After the fix, 20,000 random
rule sets agreed, with saves, loads and changes of rules at random points. Forcing keyed tables onto
shards, or central ones into partitions, makes more than 20 of 100 seeds fail, and a test demands that.

My first generator put 583 of 805 tables in the central tier, where slicing proves little. Two rules
in three now use plain keys, and a test counts the tables in each tier.

## Firing
A campaign over its threshold fires at every event. Each `alert` therefore starts by claiming its
subject in a hidden table, in whichever tier decides the firing. That is safe anywhere, as it only
drops repeats of something already sent, and evidence is read after it. A scanner's 5,000 attempts
send 2 updates to the central partition. That partition keeps the printed keys and has the last word.
It keeps them for an hour at least: when a window is widened from 60 s to 300 s, a new window can
start at the same second as an old one, and the same key would be raised twice.
