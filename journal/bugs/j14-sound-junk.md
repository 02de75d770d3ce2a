# J14: sound junk hid guessing without a conflict
What this leaves open is taken up by [following TCP by its numbers](../tcp-by-its-numbers.md).

**Found by** the independent check of detection. `logins/sound-junk-hides-guessing.py` hid 40 guesses with junk that was cut in two, or had the real bytes' sum.

**Cause.** Only the bounds and the sum of the client's latest segment were kept.

**Fix.** A flow keeps the client's latest 32 segments, up to 4 KiB, until the server acknowledges them, and compares each copy byte by byte. The first copy is still the one that is read,
since a tap cannot know which the server took, but `tcp_overlap` names the client. A hash for each byte was rejected: without a key a guesser finds collisions, and with one
the reference and the cluster would differ.

**Cost.** The saved flows have version 5, which adds those bytes. So a password can be in a checkpoint, which is encrypted, while its reply is awaited. Versions 1 to 4 are still read.

**Test.** `sound_junk_is_named_however_it_is_cut_and_summed` in `crates/flow/tests/flows/disputes.rs`.

**Left.** A worker has only picked bytes of HTTP and SSH, and the picks depend on the cuts, so there the sums still decide:
`known_issue_sound_junk_that_is_cut_differently_hides_a_guess_over_http`. Junk that is followed by over 32 segments or 4 KiB before the real bytes is not compared either.
A first version compared on ports of TLS too, where a source in doubt leaves out noise, and raised false conflicts in 5 of 6,000 random cases.
