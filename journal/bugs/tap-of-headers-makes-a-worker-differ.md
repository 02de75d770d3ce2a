# Behind a tap of headers alone, a worker differed from the reference
**Found by** a check with random dialogues, of which 1 to 3% differed.

**Cause.** That tap took a server's empty start for one of no protocol, and shipped no more sequence numbers. The reference held those cut segments for a longer copy, and a worker never saw them.

**Fix.** A start with no captured bytes is distrusted like a client's, so the numbers of the first 128 KiB are shipped. Of 1,752 recorded cases 43 differed, and now none does.
A login that lies deeper in such a stream, off its usual port, can still differ.

**Test.** `behind_a_tap_of_headers_alone_a_worker_finds_what_the_reference_finds`.
