# Many source names stalled each new one
**Found by** the second check of the core of 0.7.0.

**How it showed.** After 2,000 names on 1,024 shards, a tiny file took 3.5 to 9 s, against 0.5 s with no history.

**Cause.** Each shard searched all names for each ranked one.

**Fix.** It looks them up in a map, and passes the unused numbers once. That is not shown to be enough: 20 runs at once on 12 busy cores all failed, with 2.7 to 12 s. Each shard still copies and compares all names.

**Cost.** None.

**Tests.** `history/history-of-many-files-stalls-each-new-source.py`, which is still listed as open.
