# Reading captures: copy or map

## The problem
The whole system has about 100 ns of CPU per packet, and a packet is about 850 bytes of file, of which the
decoder wants 70. The aim was 30 ns for reading and
decoding together. **That was missed**: it is 30 to 47 ns at best, and several times that on some files.

All figures are user plus system CPU per packet, three runs each unless said, on a shared AMD EPYC virtual machine
(Linux 7.3) with other builds running. The same binary varies by 30% from minute to minute, so only figures from
one table compare.

## First guess: map the file and populate it in windows
A throwaway C program walked 2M records (1.68 GB, cached) and touched each header.

| method | ext4, written in 1 MiB pieces | ext4, written in 4 KiB pieces | tmpfs |
|---|---|---|---|
| `read`, 64 KiB | 37-44 | 66-124 | 70-117 |
| `read`, 256 KiB | 34-37 | 58-65 | 66-84 |
| `read`, 1 MiB | 35-39 | 64-87 | 61-68 |
| `MAP_POPULATE` and unmap, touching nothing | 34-36 | 100-118 | 91-110 |
| populate, walk | 142-144 | 207-213 | 212-232 |
| populate, prefetch every line 4 KiB ahead | 62-64 | 137-147 | 131-154 |
| faults, walk | 116-119 | 187-192 | 180-184 |
| faults, prefetch every line | 36-40 | 145-158 | 130-154 |
| faults, scouts (below) | 29-39 | 124-141 | 106-115 |

The guess was wrong twice. Populating costs as much as copying before a byte is read, and more than plain faults
do. And a mapped walk without prefetch pays one memory latency per record, since each record's place depends on the
length in the one before. `MADV_POPULATE_READ` was not timed apart from `MAP_POPULATE`.

The surprise was that *how a file was written* matters more than the method. Large writes leave large folios in
the page cache, and one fault maps a whole folio: 1,741 faults for this file, against 26,310 after 4 KiB writes,
25,851 after `cp`, and 1,072 once it had been dropped from the cache and read back from the disk.

## Scouts
Prefetching every line moves all 850 bytes. To move only the headers, 8 to 32 scouts each guessed a record start
further on, by searching for the current second's bytes, and followed its chain one prefetch per packet. A wrong
guess costs only time. Alone, that was fastest. With about 50 ns of other work per packet, as in real use, plain
prefetch hides behind the work while the scouts' instructions do not:

| method, large folios | no other work | with other work |
|---|---|---|
| `read`, 256 KiB | 36-45 | 87-89 |
| faults, prefetch every line | 32-39 | 62-66 |
| faults, 16 scouts | 26-29 | 72-75 |

So the scouts were dropped, though ingress later took the idea up [in another form](skimming.md). With 64 KiB folios, mapping lost to copying (96-106 against 85-93), and on tmpfs it
lost badly (200-207 against 115-145).

## What was built
Both. The reader maps 16 MiB, touches it a megabyte at a time and counts its own faults. Above five a megabyte it
copies the next 64 MiB with `read`, then tries again. The first version gave up at the first bad megabyte, and so
copied much of a good file (a third of the profile was the kernel's copy); now it is a running allowance.

Prefetch variants in the real reader, for reading and decoding, six runs:

| variant | ns |
|---|---|
| copy only | 48-69 |
| T0, 4 KiB ahead | 38-42 |
| T0, 8 KiB | 35-47 |
| T1, 4 or 16 KiB | 71-85 |
| T0, every second line | 71-87 |
| **non-temporal, 8 KiB** | 32-49, four runs under 36 |

Reading alone then takes 32 ns, or 26 GB/s, which looks like the limit of one core's memory traffic. A whole
`seine detect` on 1.64M packets (with flows, before any rule ran), 21 alternating runs: median 150 ms copying
(138-207) and 116 ms mapping (106-181).

The price is `SIGBUS` when a file is cut under a window. A lease on the file would prevent that, but would block
the program that rotates it. Mapping zeros over the hole would hand out wrong frames. So the handler prints a
message and exits with 1. A cut that is seen between windows, or while copying, is an ordinary error.

Files in small pages stay expensive, and unsteady: one tmpfs file cost 75-83 ns to read and decode, and a later
one 148-151, and 165-271 minutes later with more builds running. Mapping was no better there.

## The decoder
It was expected to take 5 ns and took 20 (36 against 16 for reading alone, on 66-byte frames). The profile showed
16-byte loads of frames and packets that had just been stored field by field, which stall store forwarding. Passing
a frame's parts to the general path, and removing one `Option::filter` that was not inlined, brought it to 11 (the
benchmark's own copies were removed in the same step).

The general path had the same stalls at each stage. Inlining it whole took QinQ from 70 ns to 38-48, VXLAN from
101 to 51-58 and GTP-U from 97 to 47-62. The short cut for plain Ethernet calls the same header parsers, and a
property test holds the two paths equal.

No capture or packet library is used. The parsers are written against one buffer that is either mapped or filled,
which a library's own reader would not allow, and the usual decoder lacks MPLS, PPPoE and all the tunnels.

## Checked against tshark
Addresses, source ports, sequence numbers, lengths and times were compared frame by frame on 45 public captures.
Three differed:
- One pcapng has stamps just below 2^64 microseconds. We first clamped them to the year 2262, which would have ended
  detection for that source. They are small negative numbers, and now read as 0.
- One has frames 8 bytes shorter than their IP length. tshark believes the frame and we believe IP; the next
  segment's sequence number agrees with IP.
- In one, tshark numbers custom blocks as frames, so the rows did not line up.
