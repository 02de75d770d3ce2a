# Seeing and acting without a quorum
## The problem
Every client request went to control's leader. Without one, `status` could only list connection errors, and `up` was set to
wait 180 s in silence. Yet the commonest stall, one dead keeper plus one restart, has two of three keepers up and looks healthy
from outside.

## Options
| Option | Why not, or why |
|---|---|
| Stop waiting after a timeout | It would turn the rejoin rule off in just the case that it exists for. |
| A start-up flag on the keeper | It stays in a unit file, and excuses every later silence. |
| Ask the keeper's own actor, which collects from its replicas | Replicas are on other threads, so this needs a second protocol inside the keeper. |
| **Ask the keeper for its map, then each replica directly** | Chosen. One verb, answered before the check for leadership. |

The same request carries the keepers that an operator presumes lost. A replica takes only those that it is waiting for, and
forgets them after 10 s. The command took 2.1 s from start to a working cluster, 1.5 s of it making sure that the keeper is silent.

## Rolling restarts use it too
Control's view of who has caught up can be 2.5 s old, so just after a quick restart it still describes the earlier run. Stopping
the next keeper on that word would cause the very stall above. `keepers wait` asks the replicas instead. Three keepers and three
worker nodes restarted in turn in about 6 s under 1 Mpps with `--shed`: none of 29.7M frames was refused, and the alerts equalled
the reference's (one run, development build, all on one 32-core machine).

## Found on the way
- The first answer held the whole map, with the secret that places packets, and any reader could ask for it. It is blanked now.
- Opening a saved keeper at a new address hung, in 5 of 8 runs after a first fix: its replicas sent callers, itself included,
  to the address in the map. A keeper now corrects its own address in every map that it takes; 16 of 16 runs passed.

## A keeper that answers and then dies
The final check ran 100,000 simulator seeds, and two never converged (F6: 992002757 and 992003716). Both followers of control
restarted and took their floor from the old leader's log, which ended in uncommitted entries. That leader was then destroyed.
Neither survivor could be elected, as both logs ended below the floor. But the leader had answered, so nobody counted as
silent: `status` named no keeper, and `presume-lost` was ignored. The stall was permanent, with two intact disks.

A replica below its floor keeps asking. It now also waits for a voter that answered with a longer log and has then ignored
its asks for 800 ms. Listing every voter with a longer log would be simpler, but would let a live one be presumed lost.
The rejoin rule and the formats are unchanged, and the floor still never sinks below an entry known to be committed.
A scenario test fails without the change. Both seeds now converge after `presume-lost`, and 5,000 others passed.
