# A standby discards frames that nobody sends
**Found by** a check of the live taps. Release 6cdc6deb has all three.

| How it showed | Cause | State | Test |
|---|---|---|---|
| A tap's first ingress had never reached the cluster. Its standby dropped every frame, and the status kept up. | A standby never registered a source. | Fixed. It does so after 1.2 s, unless control hears an ingress that is no standby. | `a_standby_begins_a_tap_…` |
| The writer's mirror stops with its link up, and the standby never goes on. A standby with such a mirror passes for ready. | Streams compare only their links. | Open | `taps/silent-mirror-*` |
| Two links have one name. The second passes for a standby, and the status keeps up. | A waiting stream compares no frames. | Open | `taps/second-link-of-one-name-*` |

## Built and taken out
In da7dcf45 and c226631d each stream told the others how many frames it had had. One that lacked nearly all of them sent nothing more, and later counted as a link that is down. A waiting stream also looked for samples of the appender's frames, and named a second link. Both scripts held.

But counts do not show that the other is a copy. A second check found that broadcasts on a standby's dead port took the tap from a sound writer, at the cost of 5 of 6 scans. A busier second link silenced the first, and a writer 1.5 s late was doubted with no fault. A late writer that stopped still lost frames.
The naming of a second link rested on the same reports, and went with them.

**Left to try.** Believe only a copy that has lately shared frames, and that has the writer's last one.
