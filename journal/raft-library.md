# How much of the Raft library to use

## The problem

Reading `raft` 0.7 against our needs showed these mismatches in its usual interface, `RawNode`:

- It draws election timeouts from the thread's random numbers, and wants steady ticks, which wake
  idle groups.
- It limits what is in flight by messages. Our entries run from 10 bytes to 4 MB.
- It reads the log from inside `step`, through `&self`, and panics at most read errors. For us a bad
  checksum is an expected event.
- A heartbeat carries a commit index that is not checked against the follower's log, and panics a
  follower that lost its disk.
- A snapshot is one message, and is refused by a member that it does not name. Ours can be gigabytes,
  and older than the newest member.

## The choice

Working round each through `RawNode` meant pinned ticks, a storage that sometimes pretends to be
unavailable, and intercepted messages. We did not build that. We use the lower `Raft` type for what is
hard to get right: terms, votes, pre-vote, log matching, back-off and the commit rule. Its storage
never gives an entry back, so it sends no appends, and we do. Timers, check-quorum and handover are
ours, as deadlines.

That made one simplification possible: the heartbeat, the probe, and the question whether a snapshot
has been installed are all the same empty append. Its commit index counts only if the logs match, so
the panic is gone, and a lost message is found by the next heartbeat even when the window is full. An
empty probe costs a new leader one more round trip, but never resends 4 MB down a bad link.

The price is that `consensus/` sets some of the library's public fields directly, so a new version of
it must be read before it is adopted. The tests feed a replica forged and mutated messages, and find no panic.

## Compaction waits for followers

If the leader compacts more often than a snapshot takes to send, a follower needs a new one each time
it finishes, and never catches up. So a compaction waits while a snapshot is being sent, and up to
4 s more for a follower that answers but lacks the entries. Without the wait, the scenario with a large
snapshot had not caught up after 60 simulated seconds.

Snapshots are written 16 MiB at a time between other work, since a 2 GiB one took 1.0 s even on a fast
disk, which is more than an election timeout. With steps, the longest turn of three replicas in one
thread was 251 ms while writing it and 301 ms while copying it.
