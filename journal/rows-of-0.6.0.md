# What became of the known bugs of 0.6.0
Fixing one row at a time had left 48 rows that lost data or answered wrongly, and had caused three more. Most had one cause: Seine guessed what it could be told, or could bound.
So this time each group got one design, and the guess was deleted. [The checks that changed](changed-checks-after-0.6.0.md) had a second reader.

| Guess | What took its place |
|---|---|
| Where a standby's frames meet the writer's, by counting in order | [A cut in time, and one edge](cutting-in-time.md) |
| That a crashed capture's frames are gone | [A ring that outlives its process](a-ring-that-outlives-its-process.md) |
| That two builds date a verdict alike | [A drain](drain-before-an-upgrade.md), and [live upgrades only from the last release](live-upgrades-from-the-last-release.md) |
| When a boot began, and whether clocks had leapt | [The cluster's or the kernel's word](never-guess-a-boot.md), and [no leaps](never-leap.md) |
| How much a quiet pipe still holds | [A pipe is a file](a-pipe-is-a-file.md) |
| That silence means a first start | [A command](founding-by-command.md) |
| What a restored cluster had already counted | [Its backup's time](restore-keeps-the-time.md) |
| That tight disks mean a flood | [The spool](a-tap-waits-for-disks.md) |
| That a late close confirms | [Only a prompt one does](syslog-confirms-only-by-a-prompt-close.md) |
| What a connection speaks, at ingress | [A function of one packet](thinning-with-no-memory.md) |
| Which flows need to wait for another tap | [All, for one skew](one-skew.md) |
| Whether a tunnel is split over taps | [Every first fragment is opened](tunnels-fragments-with-no-guess.md) |

Three rows of upgrades [were ended later](last-losses-in-upgrades.md).

## What is not ended
| Row | What was tried | What is left to try |
|---|---|---|
| A login in clear that hides on a port of TLS | [It raises an anomaly](omitted-bytes.md), which is a break-in if its client was guessing. A few random flows raise none. | The same for an account that others have guessed at |
| Padding at a length or a name | [Zeros give way in content](padding.md#a-bare-ack-amid-a-message). Where they would steer a reader they are still a first copy, which is listed as a limit. | Nothing is known: a client that hides its user sends the same frames. |
| A crash of a pipe's ingest | [Shorter batches, and a prototype with `tee(2)`](last-losses-in-upgrades.md#not-ended-a-crash-of-a-pipes-ingress) | `tee(2)` for named pipes. A gap before the next pipe was written and dropped: that pipe is refused until `seine seal`, so the seal would have to list it. |
| A crash with over a quarter of the ring unspooled, or as a hook gives way to a socket | [The ring outlives its process](a-ring-that-outlives-its-process.md). | To keep read frames for as long as the ring has room |
| A boot with no time service that nobody heard | [Its frames count as missed](never-guess-a-boot.md). | To place them in the gap that they must lie in, as redated |
| Stamps after the keepers' clocks are put forward | [Time never leaps](never-leap.md), so no scan is lost, but it lags. | To add the known lag to an alert's timestamp |
| A second link under one name | It is named. [Two cures were weighed](last-losses-in-upgrades.md#not-ended-two-links-under-one-name), and neither was built. | To count its frames as refused |
| Short holes, held-up frames and captures that are dated apart | [A cut in time](cutting-in-time.md), and [proofs at the seam](proofs-at-the-seam.md) | Sums that are weighted by a ramp |
| A burst that the cluster could make up | [A grant](a-grant-for-floods.md) rations it from its first batch, which keeps the delay and loses its frames. | To spool it while the spool has room, and to trace the burst in few flows |
| Close wild stamps | [A stop before a long jump](unconfirmed-jumps.md), and [a bound that grows with the file](proofs-at-the-seam.md#the-rows) | Pipes, and files that are a fifth wild |
| Logins that are dropped and added again | A scene and a script play it, and pass on 0.6.0 too. Its likely cause, the thinner's memory, is gone. | The original trace |
| Fresh seeds that fail | [The eleven](eleven-failed-seeds.md) are mended, and so are three of the five that failed among [the next 10,000](proofs-at-the-seam.md#the-last-sweep). [Two more](proofs-at-the-seam.md#sweeps-with-the-grant) list a gap where nothing is lost. | Two late alerts amid a reshape, and a proof that a standby has made up drops at the mark |
| Two simulated runs | Their commits are not in the history, so they cannot be replayed. | Only fresh seeds |
| Megabytes of rules delay alerts on nodes with no spare CPU | [Builds are cheaper, and yield](bugs/building-rules-stalls-alerts.md). Patterns and lists then failed once in 60 runs each. | Maps that name the rules' text by its hash |

## What the designs cost
Three of them brought smaller faults of their own, which [the known issues](../docs/known-issues.md) list. Thinning with no memory lets a client hide some tries that the old reference read, though no longer from the cluster alone.
A search for open tunnels looked like a host's mirror of itself, [until both pairs counted](wrapped-tries.md). And a cut in time is exact only for frames that neither mirror holds up for over 25 ms.
