# K11: a bad sector was never repaired, and a flipped bit kept a keeper from starting
**Found by** the check of the core: `keepers/bad-sector-is-never-repaired.py` and `keepers/flipped-bit-stops-keeper.py`.

## The sector
**How it showed.** With one unreadable place in a log file, the replica opened the same file every second for ever. It answered no peer, so the next restart of another keeper left the group without a leader.

**Cause.** Only a failed tag counted as damage. The simulators' disks flipped bits and failed once, but had no error that lasts.

**Fix.** Recovery reads an unreadable page as zeros (`log/salvage.rs`). To cut the log there at once, as for a flipped bit, would turn an error that passes, such as a lost path to shared storage, into a loss
on every keeper that it hits. So the replica keeps its files and stays silent until the others show that they can do without it (`replica/unreadable.rs`).
To know how much they must have, it looks for records of the commit index at every place beyond the damage. That also replaces skipping by lengths, which a flipped length defeated: a lone replica then dropped the rest of its file with no error.

**Cost.** The repair takes one more reopening, of a second. Bad sectors on most of a group's disks needed [a further fix](two-bad-sectors.md).

**Tests.** `crates/replica/tests/group/bad_sectors.rs`. Both simulators now spoil sectors.

## The small files
**How it showed.** 15 of 20 flips in `layouts/1.json` and 8 of 20 in `identity.json` stopped the keeper, with a message that blamed the build, the format or another cluster.

**Cause.** They had no checksum.

**Fix.** They start with a CRC-32, by which one flipped bit is put right (`node/src/guarded.rs`). Writing a file anew on any mismatch was rejected: these files exist to refuse another keeper or build, and damage would
switch that off. A file that no longer parses is still written anew, but only after the storage key has opened the folder. So is [one with more than one bit changed](flipped-byte-stops-a-keeper.md). Putting whole bytes right was rejected: in a file of 120 KB, one change in 140 of any other kind would pass for that.

**Cost.** One more field in format 5. Files of earlier releases get it at their first start, and a flip before that cannot be seen.

**Tests.** `guarded::tests`, and `layouts::tests::a_damaged_record_is_no_reason_to_stop`.
