# Machine code for plans, and what it did not gain

## The problem
The rules had to become three times cheaper, and their profile was flat. **They now take about three quarters of their time, and a file at full speed no longer pays for packing. So the aim is missed.**

## How it was measured
As for [families](families-of-tables.md), recorded events were replayed on one thread through 256 shards, 64 cells and the central tier, with saves and trials and no flows.
The machine was a virtual AMD EPYC at a load of 40 to 160 on 32 cores, so builds ran side by side, and callgrind counted instructions.
With a6c39c89's rule files, every build gave one hash of all alerts with their evidence, and one of all final tallies.

| Traffic | `seine gen …,taps=4,cut` |
|---|---|
| Attacks | `seed=77,rate=300k,seconds=12,carrier,alerts=3000` |
| Carrier | `seed=78,rate=1M,seconds=12,carrier` |
| Lone SYNs | `seed=82,rate=10k,seconds=8,flood=150k` |
| A named scanner | `seed=83,rate=10k,seconds=10,scan=100k` |

## What an event causes
These are of the usual plans for IPv4. None of the changes below alters them.

| Event | Look-ups: shard; store | Updates | New state |
|---|---|---|---|
| An answered flow | 1; 1 to 3 | 0.9 of 27 bytes | None |
| A lone SYN | 2; 5 | 1 of 24 bytes | 4 records, 110 bytes |
| A scanner's SYN | 2 or 3; 6 to 11 | 1 of 26 bytes | Items of sets and scores |
| A DNS query, and its `answer_due` | 2 to 5; 1 | 1 of 40 bytes | 1 to 4 records |
| A refused login | 13; about 20 | 3.2 of 79 bytes | 1,400 bytes |

Each look-up is of a key or a lifetime that no other has, so nothing is left to fuse. An event takes about 3,000 instructions on each tier that it reaches, and a refused login ten times that.

## What each change gained
Instructions are those of the first 4 s, in millions. They leave out the replay's own decoding and sorting, but have its copying and allocating, which is the same in each.
The builds had 1 to 16 units of code generation, which moved the first row by 30 and by 100.

| Change | Commit | Attacks | Carrier |
|---|---|---|---|
| Before | a6c39c89 | 8,831 | 2,960 |
| 1. Busy plans are machine code. Fields stay where they were read, and look-ups are fetched in groups. | 8712fc98 | 6,850 | 2,358 |
| 2. Short ways to open and append a record. An update's head is read once, and dots are found 16 bytes at a time. | ce1deb9f | 6,468 | 2,200 |
| 3. A chunk's head is in one cache line. | ce1deb9f | 6,453 | |
| 4. Trials keep nothing, rows are searched 16 tags at a time, and text operators are called directly. | 7f6c639f | 6,349 | |
| 5. A firing's key is encoded by its plan, and a quiet sweep does not look for the hoard. | 7f6c639f | 6,319 | 2,153 |

Single steps were lost in the noise of the times, but for two. Step 4 took packed floods from 2,739 to 2,143 ns a packet, and the trials of an aged carrier from 20 to 12, in one run each.

| ns a packet, three runs | a6c39c89 | 7f6c639f | The same, with machine code forbidden | State in MiB |
|---|---|---|---|---|
| Attacks | 877, 928, 950 | 706, 709, 745 | 921, 950, 963 | 416; 415 |
| Carrier | 142, 145, 149 | 97, 111, 111 | 137, 142, 157 | 96; 96 |
| Lone SYNs | 979, 1,018, 1,037 | 713, 770, 820 | 1,098, 1,202, 1,206 | 135; 135 |
| The same, packed | 1,614, 1,957, 2,162 | 1,322, 1,476, 1,673 | | 47; 47 |
| A named scanner | 1,030, 1,335, 1,347 | 789, 1,008, 1,035 | 1,311, 1,585, 1,644 | 51; 51 |

So the evaluator had become slower under floods, which matters where no machine code runs. The next commit inlined its encoder and its look-ups again. In two runs it then took 1,005 and 1,076 for lone SYNs beside 882 and 1,011,
and 1,333 and 1,408 for the scanner beside 1,191 and 1,378. Refused logins alone gained only 4%, in one run.

## Packing
A file at full speed was always packed, which was about a quarter of the cells' time on attacks. Now that is so only if it has under a gibibyte of room. Tables also begin at 25 to 55% of the memory instead of 12 to 50%, and stop again under 15%.
A day at full size had packed all along at 13%.

`seine bench --pace max` ran in turns on four cores, at a load of about 100. The attacks were 10 s with the seed 9101, and the carrier 8 s with 9102. 7f6c639f also has other work on flows, ingress and the store.
All alerts were the reference's. With one set of rule files, `seine detect` of the last two builds also gave equal output on the attacks and on a mix of `today`.

| ns a packet | Attacks: cluster | Workers | Carrier: cluster | Workers |
|---|---|---|---|---|
| 0.6.0, whose store ran on keepers | 4,138 in one run | 1,664 | 1,152, 1,154, 1,150 | 413, 424, 417 |
| a6c39c89 | 3,475, 3,173, 3,249 | 2,333, 2,127, 2,205 | 958, 863, 996 | 576, 508, 581 |
| 7f6c639f | 3,063, 2,558, 2,982 | 1,940, 1,542, 1,827 | 878, 798, 720 | 446, 407, 380 |

That is about 0.7 of 0.6.0, where 0.4 and a half were asked for.
With only steps 1 and 2 and this, the cells' threads had 4,227 samples of a profile, against 6,701.

## Which compiler
| Option | Verdict |
|---|---|
| Cranelift | Not tried. Each node would compile a few hundred plans as it starts, and the build would grow. The code is calls and a few instructions between them, which leaves little to optimise. |
| `dynasm` | Not tried, since it would bring a copyleft licence for some thirty instructions. |
| **An assembler of 250 lines, with the tables' work left in Rust** | Chosen. Each rare op or case goes to the evaluator, so the code needs only the usual ones. |

## Wrong guesses
- I reckoned that machine code would leave a fifth of the instructions. The ops did shrink to a third, but they were a sixth of all. The rest is choosing plans, reading updates, look-ups and items, at 50 to 500 instructions each, and unchecked indexing took only 6% off that.
- I expected time to follow instructions. About half of it does not.

## The distance from the limit
On this machine a fresh byte took 2.25 ns, a random line 16 ns even when many were asked for at once, and a dependent one 176 ns. These shares of the 710 ns on attacks are estimates from those figures and a profile.

| Part | ns a packet |
|---|---|
| 70 bytes of fresh state | 100 to 150 |
| About 9 random lines | 150 |
| 3,500 instructions | 300 |
| Wrong guesses of branches, and misses on code and plans | 150 |

So **these rules and this layout cannot go under about 250 ns on attacks, and the engine is three times that**. Lone SYNs need about 375 by the same reckoning, and take 770. The aim of 310 on attacks would have left almost nothing for instructions.

## What is left
| Idea | Worth |
|---|---|
| Keep `dns_tunnel`'s `plain_names` on the shard | A fifth of the updates on attacks, and a seventh on a carrier. It is in the store only because a firing skips one `add`, so a corner of the rule would change. |
| Tell shards which clients have a score, so that an answer sends nothing | A third of a carrier's updates. It needs an exchange in each round. |
| Let scores that rise together share a block | About an eighth of the state on attacks |
| Rounds of 1 s | A fifth of the time, in one run |
| Save only the chunks that have changed | Saves and trials are 15% of an aged carrier's rules. |
