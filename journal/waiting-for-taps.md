# Waiting for a tap that is away
Control's choice of a writer, and the timers that gave its frames up, were replaced by [streams](streams.md).

**The problem.** Time went on without a tap after 13 s, and its intact frames were then refused as `late`. A pause of 45 s cost 93 alerts, and a
cut of 24 s cost 1,049 of 1,201. The promise is "late, never missing".

| Option | Outcome |
|---|---|
| Go on, and catch up when the tap returns | Not built. Partitions drop updates from before a shard's reported time, journals are trimmed, and a late answer would have to withdraw a saved alert. |
| Raise `leave_source_after_ms` | A pause of 75 s then cost 0 of 393 alerts instead of 152. But clusters keep their stored number, and it was also the blind time after a stop: tuned to an hour, a SIGTERM blinded every tap for an hour. |
| Tell a crash from a cut | Not possible. A firewall can close a connection, and a crashed ingress can leave a spool. The only proofs are a successor that holds the spool's lock, and an operator. |
| **Wait** | Chosen. A dead tap with no standby holds all alerts until it is sealed. |

**The wait ends** when another source has used half of its room (a tap's spool, or the memory of `--shed`), or when the cluster's memory is full, since
state expires only as time goes on. Even then it lasts 13 s. Half leaves the rest for the time that the backlog takes to drain.

**`leave_source_after_ms`** brings the old behaviour back. With 13,000 the other taps' alerts keep the 15 s though one tap is dead, at the price of the frames of a
tap that was only cut off. It suits taps with no standby and nobody on call. Formats up to 4 stored the default as a number, so their 13,000 becomes "wait".

## What assumed a short wait
| Part | Change |
|---|---|
| A second ingress with a gap took over after 11 s, and the writer then discarded its spool. | It waits too, until its own spool is half full or the source is sealed. |
| A successor deleted the dead writer's lock at once. If it died too before it reached control, the proof was gone. | The lock stays until another process has the session. |
| The pool shrank. | See [K41](bugs/k41-pool-shrinks-while-taps-wait.md). |
| A tap that had spent its credit beyond the horizon took its wait for overload. | That wait is no longer part of its lag. This was found by reading, and has no test of its own. |
| Spooled frames were admitted at capture, so a backlog could pass `--memory`. | While memory is full, chunks are refused as they leave the spool, a second at a time. After a cut of 40 s the simulator's fullest node is at 116% of its limit for state, against 255% before and 100% with no cut. The rest is the least credit of 64 KiB, which at a limit of 4 MiB makes it 205%. |

Two of 600 seeds then never converged. In both, the machine that held the next frames was never started again, so waiting was right. The simulated operator now
brings it back when the status asks for that.
