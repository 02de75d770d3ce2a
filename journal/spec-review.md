# Reading the code against what it relies on

One reading of the finished code against the capture formats, the tunnel headers, `AF_PACKET`, the
`raft` crate and what a sync promises, and then of the cluster as a faulty peer would meet it. The
library's source and libpcap's lower link types were consulted. The other formats and the kernel's
interface were checked from memory, not against their texts.

## No mismatch found

- **pcap, pcapng, link and tunnel headers.** Not read: pcap before 2.4, whose lengths may be swapped;
  NSH, MACsec and EtherIP; the mobility, HIP and Shim6 headers of IPv6.
- **`TPACKET_V3`.** The block status is acquired and released, drop counts are added up because
  reading resets them, and the reserved room fits a VLAN tag, also before an SLL header.
- **`raft`.** We skip `Ready`, so its order is ours to keep: votes and acknowledgements leave after
  the sync, a leader counts itself only then, and memberships change one voter at a time.
- **Reused log files.** A record's checksum starts from its file's number, so old records are invalid.
- **`unsafe`.** Each block in the product keeps its stated condition. A mapped capture that another
  program writes to is formally undefined, as with any mapping.
- **Roles.** A relayed call cannot claim another role, and HTTP is read-only.
- **Alerts.** No way to lose, double or change one was found in the cluster with sound peers.

## Found and fixed

| Fault | Effect | Now |
|---|---|---|
| A slice with one wrong byte | Every worker stopped at it at every replay: 33 of 40 simulated runs | After the first error a worker reads each slice once, and leaves out malformed ones |
| A slice whose time goes back | A report that its partition refuses for ever | The update is left out and logged |
| A pool size of `3..2` on the wire | A panic in control's `apply`, so at every replay | Refused |
| A span with bad or no rules, or updates past its end | The partition stopped for good, or went back in time | Refused before it changes anything |
| A snapshot or map of another shape | A panic at an index | Refused |
| Bytes after a reader's request for the log's length | Stored in the alert log for ever, 64 KiB a time | Refused |
| Writers' nonces in a reader's map | Call numbers derive from nonces, so a reader could delay an ingress | Left out, like the secret |
| Calls for a session that never opens | Held without limit | 8,192 at most |
| `log_file_bytes` of 4 GiB | Offsets have 32 bits | At most 1 GiB |
| Zeros inside the forwarder's last write | Alerts missing from the file, unnoticed | Cut there and written again |
| A new `eve.json` or data folder, whose name was not synced | A lost file passes for a rotation | Synced |
| A failed sync where writes are not direct | Recovery read pages that never reached the disk | The cache is dropped first |

The last two have no test: that needs a disk that loses power or fails.

To read every slice at the journal would keep a malformed one out altogether, but it decodes each
packet once more, so only the first stamp is checked there. A malformed batch thus costs its own
slices, and what was applied of them can depend on where a replay began.

## Fuzzing

Only the cluster's own messages and snapshots had no seeded fuzzing with the sender's true role.
Changing one varint of a real frame in the simulator found only overflows, in 1,000 runs after the
fixes above. The release build wraps those, so the test lets them pass; 15,000 runs without overflow
checks had no panic.

## Left as it is

- A worker can store a checkpoint that does not load. Workers are trusted.
- A checkpoint over 256 MiB fits in no frame, so its shard holds back the trimming of journals.
- An append rewrites the log's last block, and so relies on sectors being written whole.
- If the forwarder's sync fails and it starts again before a reboot, it trusts the cached lines.

## A second reading, of the speed work

It covered everything since `e7c5cf0`: skimming, the short cut of the decoder, drafts, repeats, the
flow table and its timers, and the journal's cache. This time the texts were opened.

| Relied on | Checked against | Result |
|---|---|---|
| A pcap record's header, and the link type in the low 16 bits | pcap-savefile(5) | As assumed. A record has no marker, so only the chain from the file's start proves a guess. |
| Offsets and masks of IPv4, IPv6, TCP and UDP in `decode::plain` | glibc's `netinet` headers | As assumed. A length of 0 takes the long way. |
| `SIGBUS` past a mapped file's end | mmap(2), as others quote it | As assumed. The rest of the last page reads as zeros first. |
| `madvise` over a range with holes, for the heap | madvise(2) | It is applied to the mapped parts, so `ENOMEM` can be ignored. |
| An empty map; when `Bytes::from_owner` drops its owner | The sources of `memmap2` and `bytes` | As assumed. |
| Option 15 is the delay of purging | mimalloc's headers, versions 2 and 3 | As assumed. |
| `next_idx` is the first entry not yet sent | The docs of `raft::Progress` | As assumed. It can go back, and the entry is then read from the disk. |
| `prefetchw` is only a hint | The instruction's reference page | As assumed. It has a CPUID flag that we do not test; that older processors skip it was not confirmed. |

The shard mapping, the checksum, a file's digest and slice format 1 are unchanged. Four faults were
found, each shown by a test before its fix:

| Fault | Effect | Now |
|---|---|---|
| An earlier file of a source had grown by over 1 MiB | Its new frames were skimmed and accepted, though the command failed | An ended file is not skimmed |
| A file on small pages grew during a skim | A mapped piece ended past the extent, and copying the next panicked | The skim ends there |
| Payloads that imitate records of 16 MiB | Every strand studied one and could spill it: 510 MB for a file of 22 MB | A strand drops a frame that ends 160 KiB past its limit |
| A raw IPv4 fragment of 16 MiB | Its draft's length overflowed 24 bits, so its slice was malformed | 28 bits |

A wrong guess of ours: a file that shrinks under a skim does not end silently, since the file's own
reader takes over and compares lengths.

Three sets of twins stay. The varints of `batch` and `rules` differ in width and in what they refuse.
The examples' clocks measure a process, a thread, and user and system time apart. The generator's
hash is no plain SplitMix, and saved traces depend on it.
