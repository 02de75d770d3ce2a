# A crate for ingress, timers that add up, and references that follow the code
A review of 0.5.0 found ingress spread over four crates, 167 durations in 66 files, old formats in 18, and "seal" with two meanings.
None of these changes alters a value or a stored byte.

## Ingress (728069de)
| Option | Verdict |
|---|---|
| Ingress below `node`, which keeps the threads and the spool's disk | It leaves ingress in two crates. |
| A crate of messages below both `cluster` and ingress | Cleanest, but it makes every message's fields public. |
| Ingress above `cluster` and `node`, with its I/O in `host` | Chosen. Only the items that the compiler asked for became public. |

`host` is a feature that the simulator leaves out, so the logic cannot come to depend on it. The build's name now starts from ingress's manifest:
from `node`'s, a change to ingress would have left two different builds able to talk.

## Timers (a1ddb59e)
`cluster/src/timing.rs` has the bases, and 35 values follow from them. The waits of a healthy alert add up to 1,700 ms, of which the verdict is 1,000.
The tightest recovery is a worker node that spins while control changes its leader: 12.8 s of the 13 s that time may stand.
The sums count waits and not work, so they show only that the timers leave room. `OUTAGE_FROM` and `BELIEVED_AFTER` each had two values, and now have one.
Periods of chores, such as `PLAN_EVERY`, stay in their files, as do the thresholds of shedding.

## Old formats (be2a78d1)
One crate for all frozen shapes would need every reader's private fields. So each crate has its own `earlier`, and a file there that
fills private fields is declared by `#[path]` in their module. The spool's table of shapes is still in `segment.rs`.

## "Seal" (f21b01cd)
It now only ends a source. "Encrypted" alone could not name the other thing, since whatever has no such key is encrypted too, by TLS and its file.
So a batch's key and tag are its *envelope*. Older entries of this journal still say "seal", and so does one field in a keeper's `layouts` files.

## References (73ecd150)
Tests generate the pages of flags and metrics. The table of events was already held to their declaration. The test of the problems' table
now also wants each row to name a shipped alert, which `flood_refused` did not.

A search for six or more repeated lines among those added since 0.5.0 gave 85 pairs, 70 of them alike only in shape. Those that were read are frozen formats,
signatures, lists of fields or options, and one three-line `gap` in two readers. None was folded.

## The cluster's crates (fa2f893f)
`cluster` had 31,000 lines, and any edit compiled them all, and then ingress. Its messages, stored forms, actors, groups and six stages are now crates, and ingress depends only on the first three.
Each upper crate names the lower ones `crate::message` and so on, which kept the move to few lines.

The readers of earlier formats were generic, so every caller compiled up to seven frozen shapes again. Now each kind of value has one plain function in `stored`, which is built at `opt-level = 1`.
Writing that table by hand gave central's snapshots of formats 1 to 3 the wrong shape, and the crates' own tests did not open one. The saved clusters did (84efbc69).
No build was timed on a quiet machine.

## One table of timers for each actor (090eabe5)
The crates had 435 constants of type `Duration` or `Time`, tests included, and the aim was under 250. **It was missed: 391 were left,** and the release has 400 with its later features. Every one outside the store, taps, spools, admission, the pool, protocols, incidents and the history was read with its uses.

| Kind | What became of it |
|---|---|
| Units, such as a millisecond in 11 places | The model has five. |
| One wait under two to five names, such as "a poll has been answered" or "a failed thing is tried again" | One name, in the table of the lowest crate that needs it |
| Three periods at which a waiting command looks: 10, 20 and 25 ms | One of 20 ms. No other value changed. |
| Waits of one actor, spread over its files | Its `timers.rs`: for control, control's care of time, worker nodes, endpoints, processes, forwarders and the console |
| Spans of packet time that belong to a protocol or a table, such as a fragment's life | They stay beside that code. |

The rest mean different things, though many are one or five seconds. To join those would tie a reader's pause to an election. The 21 numbers of `timing.rs` are in neither count, since they are plain milliseconds.
Fewer timers now takes fewer mechanisms: admission and control's care of time have 45 between them.

## Repeats, dead code and old programs
`duplicates` gave about 220 pairs of seven lines or more. Of the largest 120, those that are the same to the letter in the product are signatures of one trait, imports and lists of fields. Most others are the set-ups of scripts, whose workloads must not change. None was folded.
No public item is unused, and three dependencies were.

Of the code for running programs before 0.6.0, the handshake of 0.1.0 is gone. Two pieces stay. The refusal of a running ingress from before 0.6.0 keeps an operator from losing frames.
The drain of a release with no `expect` is the only way in which its data opens with no verdict lost.
