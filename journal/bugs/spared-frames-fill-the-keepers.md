# A refused flood took every keeper past its memory
**Found by** a tester of the limits, with `refused-flood-takes-keepers-past-their-memory.py`. After a minute all keepers took over 539 MiB of 320, and a restart freed nothing.

**Cause.** A receipt must say which frames matched a flood and were accepted. The journal's ledger listed each in 8 bytes, and honest downloads to the flooded prefix were 400,000 of them a second.
The list's bound was a count, came to 256 MiB, and was for each source.

**Fix.** Spared frames are a sparse bitmap, of 2.7 bits for each frame of a dense stretch, in memory and in snapshots. A list knows its size in bytes. All sources of a journal share 8 MiB, and the longest lists lose their oldest runs.
The ingress, which writes the receipt, keeps 128 MiB of its own. Batches and receipts keep their form. The keepers then took at most 136 MiB.

A description by flows would be smaller still. But a flow is spared only from some packet on, by a table that forgets, so the reference would have to repeat ingress's guesses.

**Cost.** An ingress that takes a source over inherits only the journal's list: 260,000 plain runs, where it was 4 million. Older refusals stay counted, and `seine detect` says that they are missing.

**Test.** That script, `all_sources_refusals_share_one_bound_and_stay_counted` and `spared_frames_take_bits_in_memory_and_in_a_snapshot`.
