# Drain before an upgrade
How a hold ends has been replaced by [a lease](a-drain-is-a-lease.md).

## The problem
A node that starts loads its checkpoints and replays the journal. The store drops whatever that gives for a time which the shard has
already reported. That is exact only if the replay gives what the first run gave, and a new build need not. 6cdc6deb dated a success
behind a late SYN 20 s late, and fa3be70e within 100 ms. Across an upgrade the old build had not yet reported it, and the new one
reported it for a time that was over: 177 of 200 verdicts were saved. It works the other way round too, and then counts twice.
Each change to a verdict's time would bring this back, and thinning and the skew between taps were both about to change.

## Options
| Option | Result |
|---|---|
| Keep the old dating in the new build, up to the switch | Every build would carry all earlier ones. Not tried. |
| Let the store take the replay's output again | It cannot tell a moved verdict from a new one, so counts would double. Not tried. |
| Stop the sources, and wait for the checkpoints' period | 200 of 200, with a wait of 30 to 40 s and unwatched taps. Kept for releases that cannot hold time. |
| **Hold the horizon, and call for checkpoints** | 200 of 200, and the taps go on. Chosen. |

The hold is replicated, since across machines the keepers do not stop at one instant: with a hold in the leader's memory, the two
that stop last would elect another and go on. It ends when control's leader first hears that the keepers run another build, so the
operator has no step to forget. A first draft ended `down`'s hold with the next era. That came before the build was known, and the
horizon could move in between and make a drained switch look undrained. Both now end in one command, `Resume`.

## From fa3be70e, which has no drain
Only processes of one build talk to each other. Speaking the old protocol would need its whole status frozen, so the new program runs the old
one: on one machine `/proc/PID/exe` of a node, and elsewhere a copy that the package keeps.

- **Its time** stands for an expected source, so it is told to expect `~upgrade`. Sealing that in the old build lists 600 s in which
  handshakes are doubted, as for any file that is cut short. So the new build ends it, lists nothing, and hides it from the status. Only
  a drain that is called off pays that price.
- **Its shards** take a checkpoint once in 30 s, twice the delay that a recovery may have. With `checkpoint_after_ms` at 250 until then, a whole
  `seine upgrade` took 3.3 and 4.8 s, at 50,000 frames a second on three busy cores.
- **Its cells cannot be made to.** An image is paid for by reports, at a price that is fixed when the replica opens. So the first new build
  replays the store's log. That is exact as long as the rule runtime reads logged updates as fa3be70e did, which stored rules require anyway.

## What is left
An old `seine down`, or keepers that are restarted with no drain, cannot be mended afterwards: the old code is gone. Refusing to start
would lock data in. So control names the replayed span, as `upgrade_undrained`, unless all sources had ended, which brings every verdict in any build. Keepers [now refuse that](last-losses-in-upgrades.md), unless they are told otherwise.

## Measured
On three busy cores, with the development profile.

| Run | Result |
|---|---|
| `seine upgrade` from fa3be70e, two taps at 50,000 frames a second, about 2,200 verdicts, 20 runs | No frame or verdict lost. 3.0 to 5.3 s for the whole command, 3.2 s in the median. |
| The same across machines, and with a drain that is first called off, 20 runs each | None lost |
| `seine down` with 92 MB of shards and 54 MB of cells, one run | 1.2 s |
| `seine upgrade` from fa3be70e with that state, one run | 3.6 s |

A drain is given up when none of its figures moves. At first those were only times and counts, which stand still while one very large cell is written. The stores' and vaults' bytes on disk now count too.
