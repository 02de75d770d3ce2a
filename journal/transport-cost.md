# What a frame costs
## Problem
Every shipped byte crosses TLS several times (to a leader, to its followers, to a worker), and the whole cluster has about 100 ns of CPU a packet. Keepers also exchange thousands of small frames a second, and one machine may run hundreds of endpoints.

## Method
`examples/loopback.rs`: one sender, one receiver and a consuming thread, with the user and system CPU of all of them counted. The variants were scratch copies, with mimalloc, run alternately three times on a shared 32-core AMD EPYC virtual machine. Cells are the median and the range. The noise is large; differences under 15% mean little.

| Variant | 4 MiB, ns/byte | 1 MiB, ns/byte | 100 KiB, ns/byte | 200 B, 64 in flight, µs | 200 B alone, µs |
|---|---|---|---|---|---|
| tokio, no TLS (the floor) | 0.31 (0.29-0.31) | 0.30 (0.29-0.31) | 0.32 (0.32-0.33) | 1.3 | 69 (66-71) |
| tokio-rustls, a writer task | 0.53 (0.47-0.81) | 0.47 (0.45-0.71) | 0.63 (0.60-0.66) | 1.3 | 71 (66-72) |
| mio, the network thread writes | 0.71 (0.60-0.72) | 0.64 (0.52-0.66) | 0.66 (0.60-0.68) | 1.3 | 68 (65-70) |
| mio, the sender writes (base of the rows below) | 0.69 (0.61-0.82) | 0.71 (0.62-0.89) | 0.55 (0.46-0.57) | 9.2 | 47 (44-50) |
| `SO_RCVLOWAT` up to 256 KiB | 0.54 (0.51-0.63) | 0.58 (0.52-0.59) | 0.50 (0.50-0.55) | 8.8 | 51 (47-54) |
| `SO_RCVLOWAT` up to 1 MiB | 0.53 (0.53-0.63) | 0.58 (0.48-0.65) | 0.51 (0.45-0.52) | 8.8 | 48 (45-51) |
| reads and writes of 64 KiB, not 256 | 0.67 (0.64-0.83) | 0.66 (0.65-0.83) | 0.60 (0.51-0.69) | 9.9 | 46 (43-51) |
| reads and writes of 1 MiB | 0.67 (0.61-0.75) | 0.63 (0.49-0.73) | 0.46 (0.44-0.61) | 9.2 | 51 (42-55) |
| the sender writes 4 MiB a turn, not 1 | 0.72 (0.62-0.73) | 0.55 (0.46-0.63) | 0.48 (0.47-0.70) | 8.0 | 42 (42-52) |
| aws-lc-rs, not ring | 0.60 (0.57-0.64) | 0.62 (0.57-0.75) | 0.40 (0.37-0.48) | 9.0 | 50 (48-59) |
| ChaCha20-Poly1305 | 1.37 (1.33-1.59) | 1.32 (1.31-1.44) | 1.13 (1.07-1.17) | 9.9 | 50 (48-55) |

## Wrong guesses
- I expected rustls's copies to matter, and planned to use its unbuffered API or to seal records in place. The profile gave `memmove` 7%, AES-GCM 26%, and two of the kernel's wake-up symbols alone 16%. I built neither.
- I expected writing from the sending thread to win everywhere. It saves a third on a lone frame, but a burst costs seven times more, since each frame becomes its own system call and packet. For large frames tokio did as well or better.
- Connecting 2,000 endpoints took 15.5 CPU seconds. The profile was all big-number arithmetic: rcgen's default key is P-384. With P-256 it takes 5.0 to 6.5 s, including starting the 2,000 threads. With mimalloc the same step took 12 to 15 s; I did not find out why.

## Choice
mio with one thread an endpoint, and rustls's ordinary API on ring.
- The sender encrypts and writes a frame itself when nothing is queued ahead of it, up to 1 MiB. That saves a wake-up and keeps most encryption off the thread that decrypts.
- From the fourth small frame in quick succession, frames are left to the network thread, which writes them together: 2.3 to 3.4 µs a frame instead of 9.2, and lone frames keep their short path.
- While a large frame is arriving, `SO_RCVLOWAT` lets the reader sleep until 256 KiB more is there, which saved about a fifth.

aws-lc-rs looks 10 to 25% cheaper a byte on this processor. I kept ring for its smaller build; switching touches only `tls.rs` and the crate's features. rustls now marks its ring provider deprecated for lack of a post-quantum key exchange, which is a second reason to revisit it.

For callers: a lone frame costs as much as 100 KB of payload, so send few frames. An idle endpoint with one connection costs about 130 µs a second, both ends counted.

## The memory of a connection
A connection holds at most one unfinished incoming frame, its queue plus one frame, and about 256 KiB of encrypted output. Frames for a full queue are dropped. The memory of large frames is kept for 2 s to be used again, 64 MiB at most. A process raises its limit on open files to the hard limit.
