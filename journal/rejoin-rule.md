# Letting a voter return with a disk that it cannot trust

## The problem

Raft assumes that a disk remembers. Ours may come back old, empty or corrupt, and an old one looks
valid. The starting rule was reasoned and not tested: ask a majority, not counting yourself, with a
fresh nonce; adopt their highest term; back no candidate behind their best log. Working through it
found two ways to lose data and one to hang. The model check and the simulation then showed each one.

## Hole 1: an old promise, counted late (five replicas)

A acknowledges an entry to leader L, loses its disk, and rejoins through B, C and D, who lack the
entry. L has not heard of this. B now acknowledges, and L commits with {L, A, B}, though only two
disks have the entry. A, C and D can elect a leader without it. Votes fail the same way. Three
replicas are safe, because L is always among the answerers.

| Option | Verdict |
|---|---|
| Wait for every member | Safe, but five replicas would then be no more available than three. |
| Force a new term at each rejoin | An election for each restart, and it does not cover a vote in a term that no answerer has seen. |
| Crash vectors (Michael et al., "Recovering Shared Objects Without Stable Storage", from memory) | They need restarts to be numbered in order. With no disk and no clock, that is another quorum round, and the vector must be recovered too. |
| **Rounds** | Chosen. |

L does not need to know who restarted, only that B has heard of some restart since L began to count.
So a message carries its sender's nonce and the number of starts that it has seen. Any change makes
the receiver drop its tally and start a round, and only replies that echo the round count. This is the
double collect of a lock-free snapshot. It needs no order among nonces and nothing on disk. It costs
about 19 bytes a message, and one empty probe to each follower when anyone restarts.

It also does the work of "the leader forgets what it had matched", and discards acknowledgements from
dead runs, which the library would have counted.

## Hole 2: answerers that are rejoining too (five replicas)

After a restart of everything nobody is settled, so unsettled answers must count somehow. Passing on
floors is not enough, as they have none yet. With an entry on {L, A, B} and A and B both wiped, A can
settle on B, C and D while L is slow. That is two bad disks of five, which should be survived.

So there are two ways to settle: a majority of *settled* answerers, or *every* other voter within one
round. The price is that five replicas that all restart wait for the fifth. We took that over a loss,
and added `presume_lost` for an operator who knows better.

## The hang: a floor that nobody can reach

A floor may name an uncommitted entry that is on one disk. If that disk then drops it, no candidate
is ever good enough, and members pass the floor on to each other for ever. Three changes:

- Answers give the log on disk, not in memory.
- A new leader syncs its first entry before it sends, so no follower drops entries for a term that is
  on no disk.
- A member below its floor with no leader asks again. If everyone answers, the floor sinks to the best
  real log, but never below an entry known to be committed. With this taken out, the simulation hung
  at seed 174.

## The model

The model runs the real `Rejoin` and `Rounds` around one promise, a vote or an entry. The first
version hashed them whole and ran out of 16 GB even for five members and one restart. Hashing only how
counters compare let a restart of all three finish, at 3.1 million states. Ending the collection at
the majority, and pruning states from which nothing can be lost, gave these:

| Members | Restarts | Messages held back | States (entry / vote) | Result |
|---|---|---|---|---|
| 3 | 1 | 2 | 62,076 / 40,982 | safe |
| 3 | 2 | 1 | 15,980,231 / 9,195,817 | safe |
| 3 | all at once | 0 | 650,959 / 523,135 | safe |
| 5 | 1 | 1 | 5,345,274 / 3,058,198 | safe |
| 3, no rule | 1, or all at once | 0 | under 10 | **loss** |
| 3, no rounds | 1 | 1 | 4,053 / 2,863 | safe |
| 5, no rounds | 1 | 0 | 129,993 / 91,427 | **loss** |
| 5, any answer counts | all at once | 0 | random walk 227 | **loss** |
| 5 | 4, with and without all at once | 3 | 400,000 random walks | no loss found |

Five members with more than one restart were too many states to visit. Membership change is not
in this model ([a later one](bugs/k1-groups-founded-twice.md) has groups that return to their founders). The argument for it is that a majority of the newest committed membership meets every
majority of the one before and the one after, and its answers reveal any later one.

## Do the tests notice?

We took parts of the rule out of the real code and ran the group tests.

| Taken out | Noticed by |
|---|---|
| The floor, when voting | the simulation, seed 13 |
| A new round when another member saw a start | one scenario, but not 300 simulated runs |
| No vote in the adopted term | nothing, so it now has a test of its own |

Random faults rarely build the five-replica cases. The model and the scenarios carry those. With the
whole rule, 100,000 simulated runs (25,000 seeds from each of 100,000, 200,000, 300,000 and 400,000)
lost nothing and all converged, with 377 entries committed in an average run.

## Four of five, which 0.2.0 shipped

This rule lost saved data, and the next section withdraws it.

The price of closing hole 2 proved too high: after a power loss that one of five keepers did not
survive, the other four waited for an operator.

No rule can resume there and also survive two old disks. Let an entry be on {L, A, B}, L be away, and A
and B be rolled back. The four then look exactly like four intact members that never saw the entry. So
the promise had to change, from "any two disks damaged, whoever is silent" to "any two members damaged
or unreachable". What was left to choose was how much of the old promise to keep.

| Option | Verdict |
|---|---|
| Any majority of answers | One step too lax: three of five, or two of three, lose an entry to one old disk. |
| Any four of five, at once | Every ordinary restart of all would settle on the first four, and two *empty* disks would lose data, though they are plain to see. Four empty founders would found a group anew. |
| Four of five, only if all four look intact | Safe against one empty and one old disk, but one dead keeper and one replaced disk are just two faults, and would wait. |
| **Four of five after 3.2 s, unless two are seen to be damaged** | Chosen. |

An answer now says whether its disk was empty or had lost committed entries. A member does without
the voters that have ignored it for four election timeouts, if those and the damaged ones are a
minority, where one disk always counts as damaged. Four voters spare nobody, though a majority of four
is three: they occur only on the way to or from three, whose entries are on two disks. The same rule lets
a floor sink when the member that raised it dies.

The model has no clock, so a member may time out on anyone at any step. Five that all restart were
still too many states, so in the exhaustive runs the returning members first see each other's starts.
Random walks cover the rest.

| Members that return | Rule | Damage | States (entry / vote) | Result |
|---|---|---|---|---|
| 4 of 5 | the new one | one old disk, or two empty | 360,075 / 281,331 | safe, and all four settle |
| 5, one restart, one message held | the new one | one old or empty disk | 10,692,505 / 6,115,961 | safe |
| 5, four restarts, three held | the new one | as in the first row | 400,000 random walks | no loss found |
| 3 of 5, or 2 of 3 | any minority is spared | one old disk | about 1,000, and 30 | **loss** |
| 4 of 5 | damage is ignored | two empty disks | about 200,000 | **loss** |
| 4 of 5 | the new one | two old disks | about 130,000 | **loss**, the price |

The cluster's simulator has a blackout that one of five does not return from, with no administrator to
help. With the new rule taken out, 6 of 500 seeds never converged, all with that fault. With it, 3,000 seeds passed.
A later seed drew the case that we gave up (one old disk, one empty, a third keeper without power) and lost two batches.
The simulator's storms now keep to the promise: they roll a disk back only while no other is damaged.

`--keepers 5` used to give three replicas, so for most groups four of five were two of three. Exactly five
founders now get five replicas. Larger clusters keep three, as they are there for throughput.

## Why four of five was withdrawn

A check from outside lost saved alerts on five keepers in three ways, each with only two damaged disks.

| Faults | What the rule did |
|---|---|
| Two corrupt disks, the fifth keeper down, and one of the two restarted once more | Opening a corrupt log repairs it, so the second start saw an intact disk. The mark "damaged" lived only in memory. |
| A paused leader, one old disk and one empty | The leader was "unreachable" after 3.2 s, though it was only slow and its disk was whole. |
| One flipped bit, one empty disk and one member away | A flipped bit in the last writes looks like a torn tail. 175 of 200 seeds lost data. |

All three come from one guess: that damage can be seen. The model assumed it, since it had a flag for visible damage which
survived restarts, and the real disk had no such thing. We had also been warned twice. The model showed a loss with two old
disks, and a simulator seed lost two batches. Both times we narrowed the faults to fit the rule, and called the rest a price.
**When a fault test finds a loss, the fault stays and the rule goes.**

| Option | Verdict |
|---|---|
| Keep the mark on the disk | It mends the first row alone. Old disks and torn tails still look intact. |
| Wait longer | A paused leader can outlast any wait. |
| Commit on four of five | Safe. An entry is then on four disks, so with one away and two damaged, one within reach has it. But the group stops when two keepers are down, which is what five are bought for, and each commit waits for the fourth sync. It would suit a site that fears power loss more than a double failure. Not built. |
| **The first rule: a settled majority, or everybody** | Chosen. Four that return name the fifth and wait, and `presume-lost` lets an operator vouch for their disks. |

The model again lets any minority of disks be old, and the storms again roll a disk back while another is damaged. The
blackout that one disk does not return from stays in the simulator, now for three replicas too, and ends with an empty
keeper or with `presume-lost`. One scenario plays every pair of old, empty and corrupt disks against a leader that is paused or down.

## The rule's details
The floor is never below an entry that an answerer knows to be committed. The member then adopts the
highest term, casts no vote in it, and backs no candidate whose log ends below the floor, itself
included. The voters are those of the newest committed membership that any answer names. The member
also asks anyone who writes to it, so it finds a group whose founders have left.

A vote or an acknowledgement from before a restart must not count after it, because the disk may have forgotten it.
*Rounds* see to that. Every message says how many
starts of others its sender has seen. When that or the sender's nonce changes, the receiver begins a
new round and forgets all votes and acknowledgements. Only those that echo its current round count.

No wait lets a member do without a silent voter otherwise. Three of five disks commit an entry. If one of the three is away and
the other two are old, the four that are left look just like four that never had it.

A member that waits names the silent ones in `Status::waiting_for`. A member also counts as silent if it once answered
with a longer log, and has since ignored requests for the `election` time. In a group of one, corruption gives `Error::Lost` and leaves the files
alone, but in the last writes it looks like a torn tail, and an old or empty disk looks valid.
