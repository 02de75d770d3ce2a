# Upgrades that cannot corrupt
## The problem
Each node compiles the rules' text itself, and an update is a row of values with no names. A build with two register numbers
swapped is right on its own. As a worker beside unchanged keepers it gave 160 wrong alerts of 224, and logged nothing. Frames
of another format were dropped at debug level, and the docs recommended a rolling upgrade, which mixes builds on purpose.
Postcard is positional too, so each new field in a stored type was a new format, with several such changes about to come.

## What counts as another build
| Option | Why not, or why |
|---|---|
| A protocol number that developers raise | The swap is just the change for which nobody would raise it. |
| A digest of the compiled rules | It catches the swap, but not a parser or a timer that has changed. Two owners of one shard must give the same bytes. |
| A digest of the binary | Another compiler or a stripped package would be another build, so one source could not be built twice. |
| The commit | A source archive has none, and a changed working tree keeps its parent's. |
| **A digest of the sources of `node`, of the workspace's crates below it, and of the lock file** | Chosen. A comment makes a new build too, which costs one switch. The command line, the console and the docs do not count. |

The digest travels in the first frame, inside TLS. Putting it in the handshake's protocol name was simpler, but that fails
before the certificates are seen, so neither side could say who was refused or what it runs. A peer of 0.1.0 is let through
the handshake for the same reason. Nothing else is sent until the peer's greeting has come: a side that closes with unread
data resets the connection, which could destroy the greeting that explains why.

We built the swapped program. Alone it gives the same 263 alerts on a test trace. As a worker node it was refused and named
in the status, and the cluster saved those 263. Asked to upgrade the cluster, it quoted the line of the layout that differs
and stopped nothing. A clone in another folder got the same digest.

## Where the mark of the program goes
A mark in each report and checkpoint is met only during replay. By then the old nodes are dead, and a replica that rejects
an entry of its own log has parted from the others. So each keeper instead records each version of the rules with its
layout, as soon as it hears of it. A new build compiles those rules and compares before it opens anything, and
`seine upgrade` does so while the old build still runs. The layout names values by meaning. The event registry has since
changed how an event's own fields get their registers, and 0.1.0's layout came out the same.

What this leaves open: a folder of 0.1.0 has no record, so only the golden test guards that first step. A keeper that crashes
between storing an update and hearing of its rules lacks that record, and relies on the other keepers to refuse.

## The switch
All nodes are killed and started again, and ingress bridges the gap. No node needs to speak an old protocol.

| Part | Options | Chosen |
|---|---|---|
| Worker nodes and readers | Have the operator restart each, which leaves `alerts --follow` to find its own offset; or let them run the installed program once it is the keepers' build. | The second. It needs silence from all keepers of their own build too, or one keeper that crashed into the new build would draw all workers away. |
| Ingress | Pass the ring through `exec`, which keeps the process id but has no way back if the new program fails; or start a successor beside it. | The second, which is also the path of any planned restart. |

The old ingress is refused after the switch, and so never hears that it has been relieved. It therefore leaves when a
process of the keepers' build captures its source on the same machine, and starts one if there is none.

Measured between two builds that were compiled apart, as development builds on a busy 32-core machine:

| Case | Frames lost | Slowest alert, three runs |
|---|---|---|
| The tap drill at 53 kpps, with successors started first | 0 of 1.8M each time | 2.62, 2.86 and 2.66 s |
| One tap at 130 pps, with no reload | 0 of 2,080 each time | 4.86, 4.65 and 4.99 s |

The same small tap with a reload took 2.70 s, in one run. Without one, the frames of the switch wait until the old ingress
has given up, after 4 s of silence. After 50 million packets with no checkpoint, eight workers had replayed them 2.99, 2.81
and 2.58 s after the command began. We did not measure a carrier's state. On a cluster that is short of CPU, restarting every
node has [passed the recovery limit](../docs/guarantees.md#what-is-not-survived). The handover of systemd's main process was
tested against a socket that stands in for systemd, and not under systemd itself.

## Reading format 1
| Option | Why not, or why |
|---|---|
| A self-describing format from now on | Batches and reports are the hot path, and format 1 would still need a reader. |
| Frozen shapes with a hand-written conversion each | The compiler checks them, but there are over forty, and every change edits that one file. |
| **Frozen shapes, converted by name through MessagePack** | Chosen. A new field costs one attribute, as it does for the JSON files. Only old data pays. |

The price is that a forgotten default fails at run time. So a test reads 20,000 random byte strings in each frozen shape, and
requires that whatever can be read can also be converted.

## The samples
The released binary made two clusters, of about 175 KB each. Instead of choosing a few moments inside a login, the trace
starts a conversation of each protocol at every step, so any checkpoint holds all the intermediate states at once. Two things
needed care. The keepers' addresses are in the data, so the samples use loopback addresses of their own, and runs take turns.
The credentials last five years, after which the test renews them from the saved authority.

Testing with them showed that `seine up --rules FILE` would have replaced the built-in rules at the first start after an
upgrade, if the file says `use builtin`.

## An FTP login that lost its user name
A check from outside saw this once in 18 upgrades from a killed 0.1.0. With a rule that alerts on every login, 46 such upgrades of
generated traffic to 0.2.0, each with about 8,600 logins, showed nothing. Twelve kinds of FTP conversation, cut at every step both by a
checkpoint and by the switch, showed two causes. We do not know which of them the check had met.

| Conversation | Cause | Outcome |
|---|---|---|
| Pipelined logins | 0.1.0 saved a waiting USER as a plain command. The new reader takes a 331 to answer the next USER that it knows of, so it skipped a login and gave its verdict to the next user. | Fixed: each saved plain command may be a USER. |
| A login on port 2121 | 0.1.0 never stored that payload, so the new build sees PASS and no USER. | The bytes are gone. The login counts with no user, as when a capture starts there. |

The samples had missed both, because their logins take turns on the usual ports.
