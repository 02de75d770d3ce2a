# `flow` and `once_a_second` differed from event to event
**Found by** a tester of 0.7.0, who compared rules with the manual. A table that was keyed by `flow` at `flow_started` held nothing at `flow_joined`. One `once_a_second` in a handler of two events was true twice in a second.

**Cause.** `flow` was the event's client, server and ports in that order, and events differ in which end is their client. A handler is checked once for each event, and each check gave `once_a_second` new tables.

**Fix.** `flow` has the end with the higher port first, and with equal ports the higher address. That needs no state, and is the old order for nearly all connections, so a change of rules keeps their counts. The checks of one handler share the tables of each use.
Rules that a cluster has stored keep their layout by `keys_follow_events`, until the next `rules apply`.

**Cost.** Nine more steps in a handler that uses `flow`. In the store, a table that is keyed by `flow` no longer shares a partition with one that is keyed by `client`.

**On the way.** The new field `target` broke any rule with a definition of that name, since the checker listed the names that a definition may have. It now lists those that it may not, and that list is closed.

**Tests.** `a_flow_is_the_same_…`, `once_a_second_has_one_set_…`, `a_definition_may_have_…`, `verdicts/flow-differs-*` and `verdicts/once-a-second-*`.
