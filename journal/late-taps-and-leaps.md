Replaced in part: no leap is analysed any more. See [Packet time never leaps](never-leap.md).

# Late taps, leaps and frames that lack bytes
Several known issues of 0.5.0 had one shape: a small doubt about some frames cost all the frames or all the scans near them.

## A blind spot that spares SYN scans
A blind spot withheld every miss on its tap. But a SYN that its client never follows up is a miss wherever its answer went. So a loss that cannot touch a
handshake on the same link now has the reach `answers`. The next three sections use it.

## A tap that is heard late
Its first word takes three or four round trips, and time is only 0.1 to 0.3 s behind the clock.

| Option | Outcome |
|---|---|
| Keep time further behind | Not built. Every alert would pay, out of the 1 s that it has, and a tap further away would still lose. |
| Capture only from the first answer on | Not built. It hides the loss. |
| Give all late frames the present time | [Tried before](bugs/k17-horizon-passes-frames-on-their-way.md). 85 s of tries fell into one window, and named an honest host. |
| **The same, only for a capture that began at most 2.25 s before** | Chosen. A mirror may be that late too. |

The receipt lists those frames, or a replay of the wire would differ in its timestamps. The simulator's test replays one, after 0.4, 0.9 and 1.5 s.

## Frames that were thinned for other rules
A chunk that lacked a pattern's bytes was refused whole. Now only the frames with data on that pattern's ports are, each by its number.

- To accept them with their bytes as a gap was not built: the reference would raise alerts on accepted frames that the cluster does not.
- Rules that add a protocol still cost the whole chunk. Which later bytes a thinner ships depends on the earlier ones, so no subset is known to be safe.
- To keep whole frames in every outage was not built. They slow the reader in each election, for the sake of a rare restore.

## A link of `any` that is down
[The first attempt](bugs/an-interface-passed-for-another-mirror.md) called the whole capture down, which hid 39 of 84 scanners and barred reloads. Now the capture stays up, and
has the weaker blind spot. A link that is deleted, or was down from the start, does not count.

## Clocks that leap forward
| Option | Outcome |
|---|---|
| Each tap slews by itself | Not built. A tap that starts meanwhile would be seconds out of step with the others. |
| Control slews from the taps' reported time | Not built. A report can be as old as an outage, and would date a new ingress too early. |
| **A tap balks at a leap, and control slews if all do** | Chosen. Such a report follows an answer, so it is fresh. |

Time gains 4%, so a leap of a minute takes 25 minutes. One of an hour would misdate a day's alerts, so a longer leap is still taken at once, and hides one second's scans.
So is one that a starting tap has already followed.

**Slow clocks and a reboot.** A boot begins after the last frame of the one before. So its capture's age is a least length of the outage, counted from the spool's end or
else from the source's mark. The machine's whole uptime is not used, since a spool's volume can move to a machine that has long been up.

## Takeovers
- **A loop that has just begun.** To list more frames would only move the edge. A frame's first sighting is a landmark if both captures saw no twin before it.
- **A processor that stalls between two captures.** A tail of 50 ms would take 400 KB a batch at 2 Mpps. The mark has eight sums of hashes instead, over about two batches,
  and what two of them lack is the frame's hash. The first version doubled a frame that the *new* capture had held up since before the oldest sum. That looks the same as one
  which the old capture has yet to get, so only the newer half is searched. Stalls of up to 0.19 s are tested. Longer ones, and two at once, stay open.
- **Links that flap with an overlap.** The mark fell where the returning capture had seen nothing, so it gave up 2.25 s: 572 frames, of which 104 had passed neither link.
  But if none of the mark's last frames comes after the link's return, all that does is new. That holds only for mirrors that show the same bytes, so a mark names the capture
  with which it has shared a frame. 156 are now lost, since a chunk in which a link was down counts as a whole.
