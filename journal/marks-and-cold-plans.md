# Marks on events, and plans in cold caches

## The problem
With networks, a feed and the history, rules and lists took 385 of the cluster's 1,900 ns a packet on the mix `today`, against 110 without them. The aim was half.
**It is missed: they now take about 0.8 of their time there, and 0.9 to 0.95 on real flows and on attacks.**

The settings make flows emit 0.48 events a packet. Counting the runs of each plan showed that about 5.8 of those 10 million events did nothing: a handler searched the networks or the list,
and ended. But each had first been copied, had its case numbered and its plan found, and each handler searched anew.

| Event | Thousands | What nearly all came to |
|---|---|---|
| `flow_started` | 2,008 | Neither end is listed. |
| `attempt_failed`, `service_datagram` | 768, 707 | It does not go from one of ours to a foreign host, or it is small. |
| `dns_resolved`, `tls_hello`, `quic_hello` | 560, 190, 175 | The address or name is not listed. |
| `udp_message`, `flow_joined` | 507, 481 | Neither end is listed. |

The profile's dearest instructions were no work on state. They were loads of the plans' own small tables: a port's class, the map of cases, a plan's head, the count of a key's uses, and the
description of an update's part. A shard's packets push those out of the second cache between two uses. So about half of the time does not follow the instructions.

## How it was measured
A harness on one thread ran encoded slices through 256 shards in rounds of 200 ms, then 64 cells and the central tier, with no saves and no history. It hashed all updates and all alerts.
Every build gave the same alerts on all three mixes.

| Mix | Is | Packets |
|---|---|---|
| Today | `seed=4102,rate=1M,seconds=20,taps=4,today,sealed,cut`, with seven prefixes as ours, and a feed of 50,000 addresses in one /8 and 50,000 domains | 20.8M |
| Real | `mix.py` on nDPI's captures, with the settings off | 4.0M |
| Attacks | `seed=77,rate=300k,seconds=12,taps=4,cut,carrier,alerts=3000,scanners=3k`, with the settings off | 6.1M |

The machine was a shared virtual Xeon at a load of 60 to 190 on 32 cores. One build's time varied by a third between runs, so the builds ran at once on the same one or two cores. The best measure was the samples in
the rules for each sample in flows, batches and protocols, which did not change. **Each figure is one run, and differences under about 4% are noise.**

## What each change gained
| Change | Commit | Today | Real | Attacks |
|---|---|---|---|---|
| Before | 4c152b40 | 1.232 | 0.390 | 1.544 |
| 1 to 3. Sieves, marks, and fewer cold lines | 51f2213a | 1.046 | | |
| 4 and 5. Quiet sweeps, and no ports in plans | 056c1253 | 1.027 | 0.379 | 1.504 |
| 6. A batch's plans are chosen together. | 5e6632e5 | 0.967 | 0.368 | 1.511 |
| 7. Direct calls, against the same build with each call by way of a jump, in a later run | | 0.981; 1.036 | 0.379; 0.404 | 1.555; 1.670 |

1. **Sieves** (8adecea0, d77c52c1). A name was copied in lower case, and each suffix had its checksum taken, before its sieve was asked. Now a Bloom filter takes a suffix's two ends in either case. IPv6 has one for its first 32 bits.
   An IPv4 address that passes its sieve searches a few records, not all. The first version showed no gain (814 ns on shards against 798), and once marks asked it for every event, one load of the 128 KiB sieve took 29 ns a packet.
   A coarse sieve of 8 KiB before it left 4. **That flatters a feed in one /8.** 50,000 addresses that are spread evenly set half of its bits, so half of that load remains.
2. **Marks** (f701a5e3). The compiler collects the sets in which handlers seek an event's own fields. All constant prefixes and networks become one sorted line of stretches, so one search answers for eight sets. The answers are part of
   the case, and so are folded out of the plan. Folding the handlers with the marks alone tells whether any can act, and if none can, the event is not even copied. Nothing in this knows the built-in rules.
   With step 1, shards took 887 ns against 1,021, 619 against 798, and 592 against 637. Updates fell from 4.07 to 3.78 bytes a packet, since a query's name no longer travels just because a later handler might find it listed.
3. **Fewer cold lines** (51f2213a). Uses of keys are counted only in the last eighth of the runs before a review. Machine code holds a part's description as a number. Shards took 876 ns against 887, with 0.8% fewer instructions.
4. **Quiet sweeps** (cde905c6). On a tenth of the real flows, sweeps were 124M of the rules' 302M instructions. A state under 256 KiB that has had under 256 runs now waits 4 s, which left 42M.
   A thread also takes a plan's machine code at once if another has made it, which one thread cannot show.
5. **No ports in plans** (056c1253). A port that a rule names was folded in as a constant, so `contact_missed` had 122 plans on shards. Side by side, shards took 756 ns against 786, and cells 156 against 169. Real flows did not move.
6. **Choosing plans together** (5e6632e5). Events wait until the batch runs, and one loop numbers their cases before another finds their plans. The same build with each event chosen at once gave 1.039, so the gain is that of the loops.
   Remembering the last two addresses' marks came in the same step, and showed no gain of its own.
7. **Direct calls.** Machine code called through a register, which is guessed wrong when its plan has not run lately. It is now mapped near the program if the system agrees. The samples in it fell from 70 to 59 ns on today, and by a fifth on attacks.
   The other side of that comparison is a little worse than the old calls were.

Two small changes in the store were made from the profile, and were not timed. A leader cuts a report with no branch on each update's cell (10 ns before), and a cell looks for its largest rule only when its memory has changed (3 ns on real flows).

## What it costs
- Each event of a kind with marks pays for the search of both ends in up to eight sets, and of up to four names or addresses, though its handler might have tested a port first.
- Marks multiply cases, so writing plans took 430M instructions against 365M on a short `today`. A thread's allowance for cases is used up sooner, after which new cases get coarse code with no marks.
- The sieves' hash is no secret. A sender can pass them, and each name then costs the search that it did before, and the sieve.
- A list's sieves take about 10 KiB and a byte for each IPv4 record more. A quiet state's memory is reported and freed up to 4 s late.

## What failed
| Attempt | Result |
|---|---|
| Fetch the first 32 lines of a plan's code when it is queued | 1.015 against 0.967 on today, 0.358 against 0.368 on real flows, and 1.477 against 1.511 on attacks. Left out. |
| Lay the blocks whose guards never held in the evaluator after all other code | The machine code's own samples fell by a seventh, but the rules took 333 ns against 334, 116 against 114, and 1,131 against 1,151. Left out, with its 70 lines. |
| Number a batch's keys in 16 bits, to shrink a plan's head | It was in 51f2213a, and wrong: one event's general handlers can have more keys. 4c4035f9 undid it. |

I had guessed that dropping 58% of the events would halve the shards' rules. Those were the cheap ones.

## What stands in the way
The profile is flat. These are its shares of the 426 loaded ns that remained on today after step 6.

| Part | ns | Why it stays |
|---|---|---|
| Opening and fetching records | 101 | A missed TCP contact looks up 2 keys on its shard and 9 in the store, each in a table that the rules' text demands. |
| Machine code | 60 | About 200 plans, each on a page of its own |
| Marking and copying events | 47 | Flows emit 0.48 a packet. Marks that were kept with the flow would spare the search, but not the event. |
| Choosing plans, and reading updates | 48 | Three dependent loads from cold tables |

- **About a fifth of today's updates, and over half of real flows', only lower a score, which is seldom there.** A shard cannot know that without an exchange in each round. That is the largest thing left, for keepers too.
- `dns_tunnel`'s `plain_names` is 9% of the updates. Moving it to the shard changes when a single name is forgotten, and so an alert.
- Each worker node writes its own plans, which is 430M instructions on a short today and 107M on real flows. Compiling takes each process 139M instructions. Neither has a part above a few percent, and a long run pays neither.
- Running the rules of many shards together, after their flows, would keep the plans in the cache. [Rounds of 1 s](machine-code-for-plans.md#what-is-left) bound that at about a fifth. It was not built.
