# One search, in the alert log
## The problem
There were two searches, and both could report nothing where there was something. The command and the API fetched the whole log and matched whole words of the subject, so a victim, a prefix or a misspelt rule gave 0 alerts and exit code 0. At 25 million alerts the last 10 s took 25 s, and the API gave up after 5 s with an empty page. The console matched substrings in an index of its own, of the newest two million alerts and without evidence: `180.139.27.1` found `.10` to `.19`.

## Where to search
| Option | Verdict |
|---|---|
| Keep the console's index, and let the command ask it | Not built. A reader's folder has no HTTP address or token, and the index took 4.2 s a million alerts to build at the first search. |
| Filter at the log's leader, with no index | Not built. To decode an alert takes 1.2 µs, so 25 million take 30 s. |
| Store an index in the log | Not built. It needs little memory, but is a new stored format, and does nothing for the alerts that are already saved. |
| Each replica builds an index in memory as it applies the log | Chosen. A replica applies every kept entry at its start anyway, so nothing stored changes, and a new leader can answer at once. |

The index only rules out. One `Filter` judges each alert that is read, and one function lists an alert's terms for both. A test holds 1,000 random searches against the filter alone, with retention, repeated appends and entries of the earlier format. The simulator's last reader searches the log that it has read.

A search goes in steps of a few milliseconds, and each answer says which offsets are left. So new alerts never wait long, a search outlives a failover, and no caller can take "not yet" for "none".

## The index
A Bloom filter cannot answer for a prefix of any length: a /17 is 128 probes of /24s, and at 0.4% each, 40% of all blocks would be read. Sorted keys, stored as gaps, answer any range exactly, and one network's addresses take a byte or two. Names are 20-bit hashes in the same list. Each rule has its own list in a block, so that a busy victim under one rule does not slow a search under another.

The first build knew only blocks: whole entries, 512 to 2,560 alerts. I expected searches to find few alerts, and had not thought of a rare rule, whose alerts lie one to a block. The second adds a byte to each key for its slot of 32 alerts, and remembers where each slot begins in its entry.

The log had 24,317,600 alerts of 85 bytes, on one keeper. It came from `gen:rate=20k,seconds=1000,flood=24k,attacks=light`, under eight rules that alert on each new flow, one on each DNS query and one on each failed login. The built-in rules' alerts take 282 bytes, and 25 million of them did not fit the disk that was free. These are three runs of a development build, at a load of 35 to 60 on 32 cores, with the log in the page cache:

| `seine alerts` | Alerts | Blocks (f48c260) | Slots |
|---|---|---|---|
| One address | 1 | 147-163 ms | 139-143 ms |
| A /24 | 24 | 113-195 ms | 134-142 ms |
| `CORP\alice` | 0 | 90-347 ms | 166-169 ms |
| A /18 | 669 | | 169-217 ms |
| A rare rule | 2,060 | 3,077-4,506 ms | 214-313 ms |
| A /16 | 2,943 | | 491-747 ms |
| One second in the middle | 24,368 | 86-116 ms | 95-137 ms |
| The last 10 s | 242,452 | 971-1,146 ms | 1,000-1,108 ms |

The last is the time to print them; the API's first 1,000 take 13-16 ms. The console's screen and counts take 26-33 ms without a subject, and 230-300 ms with one.

## What it costs
A keeper that held only this log and control took 207 MB, which is 8.5 bytes an alert. On 486,000 alerts of the built-in rules, each with random addresses and names, the index alone took 29 bytes and 2.1-3.0 µs an alert on each replica. That would be 720 MB at 25 million, a tenth of their size on disk. Nothing is added for a packet. The keeper reopened the large log in 24 s; I did not time that without the index.

## What is still slow
- Words that are each common but never in one alert: two /8s took 3.0-3.9 s. The answer is late, and never wrong.
- An entry that an earlier release wrote is converted whole before a slot of it is read.
- Each scattered alert costs the fetch of its entry, which is at most 2,048 alerts. A cold disk was not measured.

## What a word means
Where in doubt, a word finds more: `alice` finds `CORP\alice`, and an address finds an alert about its subnet. What could only find nothing is an error: an unknown rule, `10.0.0`, an empty time range. A rule is known if the cluster runs it or the log has seen it, so a removed rule's alerts can still be found. The alert's sentence is left out, or the user `on` would find every scan.
