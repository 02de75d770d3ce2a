Some of what this leaves open has [since been fixed](../late-taps-and-leaps.md).

# A restore of wider rules refuses a tap's spool
- **Found by** the check of the operator's tools. A pattern was dropped after the copy was made. After the restore, all that the tap had spooled was refused as `late`, and its scans went unnamed.
- **Cause.** The spool holds only the bytes that the rules in force read, and a chunk that lacks what the restored rules read is refused whole. The frames are counted.
- **Fixed** for an ingress that saw the change: it [keeps whole frames](../streams.md#beside-it) from when it notices any later outage.
- **Open** for the frames before that, which the script's scan is among, and for an ingress that started after the change. The bytes are gone, so the reference's answer cannot be had. Taking such chunks with a blind spot for patterns alone would save the scans, but needs a new kind of blind spot in the stored format.
- **Test.** `operator/restore-of-wider-rules-refuses-the-spool.py`, which is expected to fail. With `later` it holds.
