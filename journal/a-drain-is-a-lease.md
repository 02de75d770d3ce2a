# A drain is a lease

## The problem
A [drain](drain-before-an-upgrade.md) held time until something ended it. So every way out of `drain`, `upgrade` and `down` had to cancel, and each that did not held all alerts
until somebody noticed. SIGTERM in `upgrade`, SIGHUP, SIGKILL and a dead node's program were four such ways. `down`'s hold ended with "a restart", which the leader guessed from eras, and guessed wrong.

## Options
| Option | Verdict |
|---|---|
| Catch more signals | SIGKILL and a cut remain. |
| A new leader ends the hold at once | An election in `seine down` would then skip the drain, which is the bug again. |
| Renew by asking for the drain again | A drain that a filling spool had ended would begin anew at each look, and never fail. |
| **Renew with a request that cannot begin one** | Chosen. The leader lets time go on 5 s after it last saw a renewal, counted from its own election at the earliest. |

`seine drain` turns the lease into the lasting hold once it is done, with the same request, and then looks whether that held. `seine up` ends a hold if it had to start all keepers.
It asks the leader to do so, and does not cancel it itself: time must not move before control has noted the build, or a drained switch looks undrained.

## Releases with no lease
0.7.0 and 0.6.0 hold time until they are told. And `seine upgrade` has a second step that must not be left half done, between killing the nodes and starting them.
So those commands run their work in a second process, in a group of its own, which gets SIGTERM when the first dies. In the drain that calls it off. After the drain it is ignored.

A mere watcher that cancels when the command dies was the first idea. It cannot finish a switch, and must learn which child to stop first. The second process has the code that it needs already.

A command that is run again at once could be undone by the first one's late cancel, so both lock the cluster's folder while they drain.

## What is left
If both processes die, or lose their network, an earlier release holds time until `seine drain --cancel`. Its status names that.
