# Rules in cold caches

## The problem
Rules took 41% of the workers' and keepers' CPU on a mix that is heavy with attacks, and 28% on the carrier mix. The aim was 700 ns a packet in
`seine detect -r gen:seed=3,rate=100k,seconds=100,taps=1,cut,carrier,alerts=1000`, where 0.5.0 took about 2,000. **It is missed.** Rules were 45% of that run, so even free rules would not meet it.

I had taken that mix for scans. But in its first million events, 97,000 refused logins ran half of all ops. Each uses about 80 tables, since each login rule keeps its own
copy of the bookkeeping. A missed contact uses about six. A shard has some dozens of events in a round, so each access waits for a table, a bucket, a chunk and a record.

## What was tried
Clusters of one worker ran side by side on the same paced trace for 25 or 30 s, on a machine at a load of 50 to 100. They were optimised builds without LTO. Each figure is one run: the samples in `rules`
for each sample in `flow`, `batch` and `protocols`, which did not change. Differences under about 4% are noise.

| Change | Attacks | Carrier | Verdict |
|---|---|---|---|
| Before | 2.91 | 1.31 | |
| Fetch the table, bucket, chunk and record each a step ahead, and the log's end where keys are mostly new | 2.75 | 1.18 | Kept |
| Also fetch chunks before a walk, measure names without branches, and compare keys of up to 32 bytes in place (4f78e0e0) | 2.59 | 1.12 | Kept. Walks fell by 41% and 44%, and operators on texts by about 35%. |
| The same in another run | 2.56 | 1.14 | |
| Also fetch a table's place in its list, and what a sweep reads first | 2.53 | 1.06 | |
| That, with batches of 128 runs instead of 48 (6eb70bd1) | 2.56 | | Left out |
| That, and a small log's chunks double up to 1 KiB | 2.45 | 1.05 | Left out, since it can double the memory of each small table |

Under a flood, [packing](typed-rows.md) takes about a third of the cluster's CPU, and the walk to a row's body 8%. Scanning tags by vectors, fetching whole pages and listing the open types (6d86cfb1) gained nothing.
On five million forged SYNs the nodes took 28.8 and 29.5 s, against 29.0 and 28.8 s. The wait has probably only moved to the fetches.

## What binds
The dearest instructions are now the prefetches themselves, and no line has over 1.1%. So the next gain is to touch fewer tables.

| Not built | Estimate |
|---|---|
| Share tables that several rules change alike | About 20 of a login's 80. The rules lower them in slightly different ways, so the compiler would have to prove them equal, also through a change of one rule. |
| Send no update that changes nothing | Answers are about 0.016 events a packet on the carrier mix, or about 1% of the cluster's CPU. A shard can drop one only if it knows that no other shard has raised that score just before, which takes another round trip. |
