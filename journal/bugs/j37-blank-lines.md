# J37, second half: blank lines made a stream dear
**Found by** the search for cost on 8 cores. `overload/blank-lines-make-later-bytes-dear.py` took 2.9 s after 1,460 blank lines, against 0.05 s after 64.

**Cause.** A probe that still wanted more after 64 bytes got the stream, so that padding hides nothing. Blank lines leave six protocols wanting more, and each then read every line.

**Fix.** A run of blanks at a stream's start is kept, and probed as one blank. Only a protocol that knows what follows gets the stream, with its padding. After 16 KiB of padding, those
that have no limit get it.

Handing the stream over and taking it back at the first word was tried first. It took 0.9 s, and 0.5 s if HTTP left too, since all six had still read the padding.

**Cost.** A flow can hold up to 16 KiB of its own padding.

**Tests.** `padding_gives_a_stream_to_no_reader_that_does_not_know_what_follows` and `blank_lines_before_a_request_hide_nothing` in `crates/flow/tests/flows`.
