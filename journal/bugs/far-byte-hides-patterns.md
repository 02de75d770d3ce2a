# One byte beyond the window hides a stream from patterns
What this leaves open is taken up by [following TCP by its numbers](../tcp-by-its-numbers.md).

- **Found by** the check of rules. A client sent one byte far ahead and waited for 5 s, and no pattern matched in its later bytes. 0.4.0 has it.
- **Cause.** The hole becomes a gap, and the real bytes then pass for old ones. Only a dialogue holds bytes that fall in a gap, and goes back when the server acknowledges them.
- **Not tried,** for lack of time. Searched streams could go back in the same way, if the server sends data: a batch holds no acknowledgement for a segment without any.
- **Test.** `verdicts/one-byte-beyond-*`.
