# Streams instead of an elected writer
**The problem.** In 0.5.0 control chose one of a tap's ingresses as its writer, and kept a roster of the others. Timers of 1.2, 4, 11 and 60 s guessed whether an
ingress that was away still held frames, and a wrong guess was final. Each fix left a sibling, and eleven rows of the README's known issues were about that choice.

| Option | Outcome |
|---|---|
| Longer or more timers | Tried through 0.5.0. A cut that resets connections looks like a crash, so any timer gives up frames that exist. |
| Every ingress ships, and workers drop copies by a fingerprint | Not built. It doubles the journal, needs a look-up for every packet, and cannot tell a copy from a true repeat. |
| A takeover as a command that fences the last appender | Not built. It takes the turn before its place is proved, so a standby that then finds a gap has stopped a sound stream. |
| **Compare-and-append, and a gap only by every stream's word** | Chosen. The journal reads no clock, and timers only say who tries next. |

## The ledger
`message/streams.rs` has the rule and its argument. Some choices within it:

- **One number says what a stream lacks:** the time before which it has nothing to add. The mark only grows, so no list of spans is needed. A late start, a dead link, a full
  spool, bytes that were thinned away and a seam with no proof are all that one fact.
- **An heir does not close a dead stream, but says where it ends.** Otherwise the heir, which may have said that it lacks those frames, would have to take that back.
- **A stream that stops says where it ends too,** so one that must leave frames in its spool closes by itself once another has sent them.
- **A folder has a name, and streams have no serials in it.** A stream takes its lock before it joins, so a listed stream of this folder with no lock has ended. That needs
  no file of the dead one's, and so survives a restore. The name is that of an empty file, so it needs no key.
- **The kernel proves a death on the same machine.** It says only that the stream holds nothing later, which is enough for all but the gap at the death itself.
- **An earlier release's last writer becomes a stream at the first join,** as a function of the old ledger alone, since replicas have snapshots of different ages. Its roster
  is dropped: a restored copy's standbys could never be answered for. A folder of 0.5.0 lists its writers. One of 0.4.0 lists none, so there any ingress that is no standby answers.

The test `three_streams_never_double_…` visits every state of one ledger with three streams and three slots of time, for each way to give the slots to the streams. That is 306,834 states.
Any message may be lost, late or repeated, and one stream may be given up and return.

## Wrong guesses
- **A standby could try as soon as no appender was open.** It then won the first batch from an ingress that started with it, and amid equal frames could never hand the source back.
  No frame was lost, and the simulator's 500 seeds passed. A test that expected a gap found none.
- **Nobody reads `session` in the status.** Two scripts watch it for a takeover. It still grows at each, and `opening` has the number that the streams share.
- **A chunk that waits at a gap can simply be prepared again.** The encoder of whole frames kept its state from the first time, so frames with equal stamps got later places in the merge order.
  Two of 2,000 fresh seeds showed it, by their checksums.

## Where saved alerts now wait
0.5.0 gave frames up in these cases. Each looks the same as an ingress that is cut off with its frames, so they now wait for `seine seal`, a lack of room or a deadline.

| Case | 0.5.0 went on after |
|---|---|
| An ingress died or was stopped in an outage on another machine, and the tap later has a gap or is stopped | 11 s, or at once after a minute |
| A link goes down while a standby is away | 11 s |
| An ingress dies while all of the tap's links are down | 11 s |
| The ingest of a file or pipe dies beside a tap | 13 s |
| A tap is away while the cluster's memory is full | 13 s |

A pipe whose frames are all refused for their stamps was ended after 13 s too. Its time now follows the clock whenever it is empty, as an idle one's does, so it goes on once its
sensor's clock is right. A source between two files of `--more` is still ended, since no ingress has it.

## On real processes
The short drill passed its 44 cases in both of two runs, on four cores of a busy machine. `standby_reordered` of the outside check held in six runs of six, which is too few to call a fault of one in six gone.

## Beside it
- **A start on a hung disk** used to capture into its ring and wait. It now runs without the disk, and takes its lock when that is back. That is safe only since a dead
  predecessor stays an open stream until its spool has been read.
- **New rules during a cut.** An ingress that has a fellow and hears no news for 0.7 s keeps whole frames, as one that starts in an outage does. To make the rules wait for it
  instead would let one dead standby bar every change. A lone tap pays this only if it has seen the rules come to read less, since a restore may bring the earlier ones back.
  Keeping whole frames slows the reader, so they are given up once the ring is 30% full.
