The table, sweep and saved form described here were replaced by [flows in bursts](flows-in-bursts.md). Deadlines without timers remain.

# Forgetting flows exactly, without a timer for each

## The problem

A flow ends on an exact nanosecond, in a defined order among other timers. A timer for each of 40M
flows, moved at every packet, would cost more than the flow itself.

## The choice

Forgetting a flow causes no event, so nothing has to happen at that time. Each slot holds its
deadline, and a lookup treats a slot past its deadline as absent. Freeing the slot is separate and
cannot change an answer. Only attempts, probes and holes get real timers.

- **Timers are plain queues, one for each delay.** They are never cancelled; a stale one finds another
  serial or a decided flow. Keying queues by delay, not by purpose, keeps them sorted when a setting
  changes in mid-run.
- **Ties need no stored stamp.** An idle deadline is always set by a packet no earlier than the one that
  set a hole or attempt timer, so the timer wins. The one exception is a flow that was already closed
  when the bytes came. That is known when the timer would be set, so it is not set.
- **A hole's timer names a place in the stream**, that of its packet's last new bytes. If they still
  wait when it fires, every hole before them is a gap. Waiting bytes need no times of their own.
- **The sweep paces itself.** A hand goes round the table in 1 to 16 s of packet time, aiming to find a
  tenth of it expired. Under steady churn the test holds the open count within 10% of the truth. An
  exact count would have needed a histogram of deadlines, updated by packets, in every shard.

A trap, found by reasoning and not by measurement: the hand sweeps in hash order, so after a mass
expiry a half-swept table is empty on one side and full on the other. Shrinking it then, or going on
inserting by its average load, would pile flows into one long run. So a resize sweeps everything first,
and flows freed in the current lap still count as load.

## What was tried

An unanswered SYN costs 150 to 270 ns: two visits to memory a second apart, a removal, and the growth
of the table and the queue. The profile put half of the timer loop on its prefetch instruction, so the
guess was that page walks were not overlapping. Prefetching for 16 timers in a burst did not help:

| Three runs at 5M flows, ns for each SYN | 1 table | 1,024 tables |
|---|---|---|
| **one prefetch, 8 timers ahead** | 151, 166, 185 | 183, 188, 205 |
| bursts of 16 | 195, 195, 198 | 196, 204, 233 |

## Checkpoints

A saved IPv4 flow is 13 bytes of key, 2 of state and 5 of time left. Its serial is saved only if an
event, a timer or a session may hold it; other flows get a new one on loading. The hash secret is saved
too, so loading fills the table in address order. In 1,024 shards, saving took 8 to 14 ns a flow and
loading 19 to 50.

## How it is checked

`tests/flows/model.rs` has a real timer for everything and keeps every byte apart. Random traces on a
half-second clock, where ties are common, must give its events from one table, and from three shards
that are advanced and reloaded at random. 30,000 seeds passed. A second test moves each of six limits by one
nanosecond or one byte and requires the comparison to fail. The model shares the product's reading of
the rules, so it finds slips in the code, not in the reading.
