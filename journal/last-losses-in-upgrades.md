# The last losses in upgrades
Three were left after [the drain](drain-before-an-upgrade.md). All runs are against the real 0.6.0, on four busy cores.

## An upgrade that is called off
An ingress that restarts with the new build is refused, and spools. If the operator then goes back, 0.6.0 could not read that spool: 422,432 frames of 422,432 were missed.

| Option | Result |
|---|---|
| Run the old program beside the new one | Not built. Only the package keeps a copy of it. |
| Give 0.6.0 whole frames, which it encodes again | Not built. It would be exact, but a busy tap's whole frames do not fit its disk. |
| Convert the spool as the ingress stops | Not built. A kill would lose it, and a large one outlasts the time that a stop may take. |
| Write only the old format | Not built. Every upgrade's successor would lose what only the new format holds. |
| **Write each record in both formats** | Chosen. No frame or alert is lost after a stop, a kill or a reload, or in a folder that 0.6.0 has never used. |

It had been put off because each build would carry its predecessor's thinning. It does not: the old slices are written from the new ones' packets, in 200 lines that share nothing with the writer.
0.6.0 ignores what follows a record's value, so both fit in one record and no file, index or lock is new. This lasts from a start on an old folder, or from a refusal, until the cluster is first heard.

**The script's new form `reloaded` found a second loss.** The old successor was admitted at once and passed over the spool, which its predecessor still held and of which the cluster knew nothing. That predecessor also never left.
An ingress that has never been admitted now stops first, and then turns into the installed program.

## A writer that dies at the switch
It failed once in a full run of the tests, and in none of 20 here. Moving the kill from 0.1 to 1.5 s after the switch, in steps of 30 ms, gave one failure in 47, of 364 frames.

The guess had been that the writer does not wait for a standby that is changing its build. It does. The standby's successor had begun 57 ms before the mark, with no frame in that time, so it could not measure its lag and gave up 2.25 s.
It then adopted its predecessor's spool, which had all that it needed, but a writer only ever looked at the capture that ends last. It said that both lacked the frames, and the gap was passed.

A young capture on another mirror now yields to the oldest that covers the mark. The form `lull` leaves out the frames between the switch and the kill: it lost 182 and 208 frames before, and none after.

## A change of build with no drain
Naming it was not enough: a restart of the keepers under load gave 4 false verdicts among 1,882.

| Option | Result |
|---|---|
| Control holds time until an operator agrees | Not built. By then the folders have the new format, so to agree is all that is left. |
| The drain leaves a mark in the map | Not built. A cluster whose sources have all ended needs no drain, and the map does not show that. |
| **Each keeper reads control's log before it changes anything** | Chosen. The old program can still be started, and drained. |

A keeper's own log may be behind, or it may hold no part of control. It therefore waits instead of exiting, and goes on once a keeper of its build answers whose log of control is as long as its own. It needs no timer.
A folder's identity names the last build, so an ordinary start reads nothing. The variable `SEINE_NO_DRAIN` overrides it, since a flag would keep the old program from starting with the same unit.

## `/api/status` between two keepers
Each keeper kept its answer for 400 ms. It now shares only an answer that was asked for after the request came, and asks at most ten times a second. The metrics and the probes still take the kept one.

## Not ended: a crash of a pipe's ingress
What ingress has read from a pipe and not yet spooled is lost with it. Two cures were tried.

| Attempt | Result |
|---|---|
| Shorter batches | Of 2,970 frames, 200 ms lost 390, 360 and 60. 10 ms lost none in three runs, but 1 ms lost 30, which were still in the pipe. It narrows the window and costs a sync for each batch. |
| Peek with `tee(2)`, and read only what is spooled | A prototype in Python. The pipe's 1 MiB then bounds what is in flight: 4.9 MB/s with batches of 200 ms, and 71 MB/s with 10 ms. |

Neither helps once the writer dies of the closed pipe, and a new writer starts a new stream. A holder, as rings have, would keep it alive, but a shell's pipeline has no next ingress to adopt it.

## Not ended: two links under one name
A standby whose mirror shows other traffic is named by `standby_differs`, and its frames are not judged. Two cures were weighed, and neither was built.
To give it a name of its own would count twice what a late or rewriting mirror shows. To end it gains no frame, and loses a standby whose mirror may only be faulty for a while.
