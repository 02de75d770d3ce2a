# Each ended file stayed in the keepers' memory
**Found by** the check of files (`overload/ended-files-*`). The [record of the last second](k24-last-second-on-busy-links.md) had brought it.

**How it showed.** After 45 files of 1 Mpps, each under its own name, idle keepers held 1.4 GB, also after a restart.

**Cause.** A source's ledger kept up to 8 MB of digests for good.

**Fix.** When a session opens, its journal drops the digests of the other ended sources that time has passed. Their frames would be `late` anyway.

**Test.** `an_ended_sources_last_second_is_freed_…` in `crates/journal/src/lib.rs`.

**The other half.** The digests of a source that may go on still make each snapshot of its journal 10 to 20 MB. One was taken for each twice as much log, and all waited in memory for the trim:
568 MiB under `--memory 256MiB`. A group now takes no snapshot while 16 MiB of them wait. Its log can then be up to twice as long on disk. `overload/queued-snapshots-*` shows it.
