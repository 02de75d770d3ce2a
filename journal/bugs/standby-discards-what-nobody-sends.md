# A standby discarded frames that nobody sent
**Found by** a check of the live taps. Release 6cdc6deb has all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tap's first ingress had never reached the cluster. Its standby dropped every frame, and the status kept up. | A standby never registered a source. | It does so after 1.2 s, unless control hears an ingress that is no standby. | `a_standby_begins_a_tap_…` |
| The writer's mirror stopped with its link up, and the standby never went on. A standby with such a mirror passed for ready, and kept the tap through a restart. | Streams compared only their links. | Each tells the others how many frames it has had. One that lacks nearly all of them sends nothing more, so the other takes over. Once a late copy would have had them too, it counts as a link that is down. | `a_mirror_that_stops_with_its_link_up_…`, `a_standby_whose_mirror_stops_…` |
| Two links had one name. The second passed for a standby, and the status kept up. | A waiting stream compared no frames. | It looks for samples of the appender's, and four misses in a row are `frames_missed`. Only the operator can give it a name. | `live/second-link-of-one-name-*` |

**Cost.** When traffic resumes after a silence, a writer whose mirror is the later one holds time until those frames reach it.

**What is left.** A few frames a second look like a port's own chatter, so a mirror that quiet is not compared. Time also goes on for about a second before the writer hears of the other's frames.
