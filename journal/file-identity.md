# Knowing a file again
The search for an overlap that is described here was replaced: see [K24](bugs/k24-frames-count-twice.md).

## The problem
A ledger knew a whole input by one digest of about 60 bytes of each frame. Two wrong answers followed.
- A ring of captures that had lost its oldest file began with another frame, so it was taken for new. Frames within 1 s of the
  source's latest time were accepted twice: 10 failed logins became 20, and raised an alert.
- A file that differed only in other bytes, such as a `530` that became a `230`, was taken for the accepted one.

## What identifies a file
| Option | Cost | Verdict |
|---|---|---|
| Device, inode, size and times | none | Not enough. A copy, a compressed or grown file and a pipe must resume too, so each needs a digest as well. By then the original may be gone, so that digest must be made at the first reading. |
| A digest of what ingress ships | small | Rejected. It depends on the rules of the day, and a later rule can read what it left out. |
| **A digest of every byte** | below | Built. |

ns for each of 2.1M frames of 840 bytes on average, three runs each, on a busy 32-core AMD EPYC virtual machine. "Cached" hashes
200 frames over and over, so its branches are foreseen too.

| Hash | Frame by frame, cached | from memory | In bulk, cached | from memory |
|---|---|---|---|---|
| **XXH3, `twox-hash`, which picks AVX2 at run time** | 17-18 | 47-50 | 23 | 43-45 |
| XXH3, `xxhash-rust`, SSE2 | 21-27 | 54-66 | 34-41 | 51 |
| CRC-32, `crc32fast` | 25-27 | 59-64 | 17-18 | 39-43 |
| CRC-64, `crc-fast` | 50-57 | 81-96 | 17-20 | 41-50 |
| BLAKE3 | 775-827 | 1,489-1,514 | 122-128 | 152-184 |

We guessed that 17 ns would hide behind the wait for memory, since the reader fetches every line anyway. It does not. In
`seine ingest` the hash is 24% of the profile, about 30 ns a frame. With four files of the default mix, a frame took 136 ns
(117-143), against 102 (94-105) before with in-order reading and 84 (77-92) with skimming; on real flows 208, 159 and 154. Other
changes to ingress landed between those builds. We pay this, since the other choice is a wrong answer, and only files pay it.

A CRC of the file's bytes in bulk might save a third of the hash. It would tie the identity to the format, and need byte offsets
in the ledger, so it was not built. Nobody gains by forging a collision in their own files, so the hash is not cryptographic.

Later the same day XXH3 gave way to NH, which is cheaper on frames: see [winning back speed](winning-back-speed.md).

## What is remembered
Each file of a directory has its own mark: its count of frames, and digests of the first, the last and all. At the start of each
file, and after each known one, the next frame is looked up among the first frames. So order, names and joining files do not matter.
A mark is met only once, since a mirror can repeat a frame exactly.

A capture that was cut up anew can start inside a known file, where no digest can vouch for it. If it reaches the journal's last
frame, the frames up to there are refused. They are then neither counted twice nor taken for accepted. The first version took a
single frame for such an overlap, and the simulator found a file that began with a copy of the frame before it.

Marks of 0.1.0 have no last digest, and are checked with its old digest. They cover a whole input, so a ring that 0.1.0 last read is
known only while it still has the file that it then began with.

## One frame is still too little
Seed 2034390 of c36daa6 had a next file that began with a frame stamped a little early, and then a mirror's copy of the last frame
before it. The early stamp started the search for an overlap, the copy ended it, and two new frames were refused. A mark now also
keeps 16 bits of the digests of its last four frames, and an overlap must end in all of those that it has. A digest for each frame
would prove an overlap of any length, but would make the ledger grow with the traffic.
