# A damaged byte in a small file kept a keeper from starting
**Found by** the check of the fix for [K11](k11-bad-sectors-and-flipped-bits.md): `keepers/flipped-byte-stops-keeper.py`.

**How it showed.** With two changed bits in `identity.json` or a layout, the keeper blamed another cluster or build, and exited.

**Cause.** A file that failed its checksum and still parsed was believed.

**Fix.** It is now treated as one that does not parse: written anew once the storage key has opened the folder.

That switched the file's guard off for one start (J14). So each such file now has a twin, which is read in its place and from which it is mended.

**Cost** (reckoned). One more sync at each start and change of rules, and twice the disk for the layouts. If both twins are damaged, the key and the map's [history](two-histories-mix.md) still keep another cluster out.

**Tests.** `a_file_of_junk_is_read_from_its_twin`, `a_changed_byte_passes_neither_for_another_owner_nor_for_a_later_format` and `a_damaged_record_is_no_reason_to_stop`.
