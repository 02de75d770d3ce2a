# Two store tiers instead of a stage for each hop

## The problem
A handler may touch tables under two different keys, a table may be global, and rules build on alerts. The starting
design gave each further hop a stage of its own, with every partition sending to every other.

## Options
1. **A stage for each hop.** It scales every rule. It needs P x P reports and one commit for each stage, in each round,
   whether or not anything was sent. Two keys in one handler need a join, and some programs cannot be split at all.
2. **Keyed partitions, then one central partition.** Whatever one key cannot place runs in a single state machine that
   sees its input in total order. That is exact for any program, so the only compile error left is a cycle of alerts.
   The topology is fixed: three commits from a worker to a saved alert, for any rule set.

The first was not built. What decided was the built-in rules: the only work that reaches the second hop is alerts, tens a
second.

## The price
Central is one thread. A user's rule that sends it every packet is limited to what one core applies, which is one to
three million updates a second. `seine rules explain` shows what is placed there.

## What follows from it
- Central numbers the alerts, identically on every replica. So the alert log de-duplicates by offset, and needs no set of
  keys in memory or in its snapshots.
- A change of rules travels inside shard 0's reports, so partitions switch exactly once and in order, with no word from
  control.
- A group's bulk data stays in its Raft log. A snapshot is taken at once but used only when the machine no longer reads
  the entries that it replaces, so no snapshot of a journal, vault or alert log ever holds their data.
