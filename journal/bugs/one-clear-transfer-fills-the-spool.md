# One transfer in clear filled the spool
**Found by** the check of [the fix for forged starts](forged-start-hides-a-login.md): 12 s at 320 Mbit/s left 472 MB in the journal, against 7 MB.

**Cause.** A source believed nothing of a direction that might be a client's, so it shipped all of its text.

**Fix.** It follows every direction again, and believes a client's start by degrees. The first 4 KiB are shipped for every reader, and the first 128 KiB for HTTP, SSH and RDP.
Beyond that it ships segments that a probe knows, or in which a line starts as credentials do. A server's short segments are searched for those too.

**What it gives up.** A decoy of over 4 KiB again hides a command that is split between two taps, and one of over 128 KiB hides SSH and split headers of HTTP: `known_issue_a_long_decoy_…`.
That tap sees the frames of an honest upload, so it must ship both or neither. To make `detect` as blind was rejected: it would miss those logins on one tap.

**Also open.** A client that passes for a server can pad its login. Text with no blank in its first 64 bytes passes for a padded request, and its long lines are shipped whole, as before that fix.
So are long lines of a stream whose start was missed. See `known_issue_a_client_that_shows_…` and `known_issue_text_with_no_blanks_…`.

**Cost.** The table holds clients' directions again.

**Tests.** `a_transfer_in_clear_is_thin_whichever_way_it_goes` and `overload/one-clear-transfer-fills-the-spool.py`.

One run of `examples/encoding` gives 8.9 bytes a frame, against 12.8 before this fix and 7.5 before that one. With `carrier` it is still 25.7, against 14.3.
