# A kill could empty the copy of a keeper's map
- **Found by** CI: `keepers/flipped-bit-stops-keeper.py` failed now and then, here in 1 of 12 runs, because the file that it was to damage was empty.
- **Cause.** The copy was truncated and then written. A keeper that was killed in between had no copy, so damage to the map itself could not be repaired.
- **Fix.** The copy is renamed into place. It still costs no sync. The script is unchanged.
- **Test.** `the_maps_copy_is_never_written_in_place_…` in `crates/node`, which fails without the fix.
