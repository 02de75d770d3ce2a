# Bytes that are held at the input's end are never read
What this leaves open is taken up by [following TCP by its numbers](../tcp-by-its-numbers.md).

- **Found by** the check of rules. A pattern in a capture's last 4 s raised nothing, behind a hole or in a one-way segment with an offloaded checksum. 0.4.0 has it.
- **Cause.** Holes and doubts wait for 5 s, and timeouts go on for only 1 s after the last frame.
- **Not tried,** for lack of time. A longer run of all timeouts would change other verdicts at the end. A flush must come at the same moment in `seine detect` and in a cluster, whose input can go on.
- **Test.** `verdicts/held-bytes-*`, also with `hole`.
