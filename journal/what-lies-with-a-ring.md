# What lies with a ring
It follows [a ring that outlives its process](a-ring-that-outlives-its-process.md), and replaces its addresses, its dismissals and its sparing of the disk.

## The problem
Nine of a tester's finds had one shape. The ring lived on, but what the process knew of it did not: its clock, its link's changes, where its holder was. And a ring was dismissed on a belief, that some other capture had its frames.

**All that is needed to go on with a ring lies with it, and a ring is dismissed only once the journal has its frames or another capture surely does.**

## The notes
Each ring has a small shared file with its holder. It has the interface's series, port and count, the carrier's changes, the card's drops, when a link was last seen down, and the clock's offset. The ring's own layout is unchanged, so one of 0.7.0 is adopted as it is, with empty notes.

The offset must be that of the frames at the bookmark, and not the present one. So a step is noted only once the bookmark has passed the frames that the reader had given when it had caught up after that step.

## A second ring
| Option | Result |
|---|---|
| The newcomer asks a holder with an owner again for 2 s | Not built. Each upgrade and each standby would start 2 s later, and a hung process is not helped. The holder can see that its owner is dying, so only then does it wait. |
| Read a hung owner's ring without owning it | Not built. The owner may wake and give blocks back. |
| Restart the tap on the older ring | Not built. If that has overflowed, the newer one's frames are needed too. |
| **Read it as one more dead capture** | Chosen. The takeover already joins such captures, so its code is unchanged. |

**Who reads it.** At first each holder was to tell whose it is, so that every neighbour could wait for it. On paper that deadlocks: one process has the dead one's spool and another its ring, and each waits for the other's word.
So the one that takes the spool's lock claims the rings, just then, and no other looks. That also ended the probes at each survey. A lock is freed only as its process ends, and the holder waits for a dying owner, so the ring cannot come later than the lock.

**Where it ends.** A ring that is still fed is read until it overlaps the process's own capture: by 0.5 s on one port, and 4.5 s on another. One that is full or no longer fed ends with its last frame, and what follows is a gap that the interface counts. Its own count of drops would include frames that the new capture has.

**Where its chunks lie.** They stay in memory, and the ring stays with its holder until the journal has them. So a second crash, or a stop in an outage, leaves the ring to the next process, and no second writer of spool files is needed.

## Finding the holder
| Name | Result |
|---|---|
| The folder's own random name | Not built. It is lost when the folder is emptied, cannot be read while the disk hangs, and a copy has it too. |
| The real path | It misses a second mount, and needs the disk. |
| **The inode, and the path as typed** | Chosen. A holder listens at both. |

The interface is no part of the name, so a ring is found after its interface was made anew, or the tap was moved.

## What went wrong on the way
The end of the reading was at first bounded by how far the process's own capture had been read. Before its first read that is a minute ago, so a ring that was claimed at once was dismissed unread.
All of the testers' scripts held all the same. The scene of two rings whose processes crash together lost 629 frames.
