# K43: a keeper passes `--memory` in recovery
**Found by** the check of the cluster's core. Under `--memory 256MiB`, a keeper that restarts and then rebuilds two others peaked at 293 to 361 MiB.

**Tried, and undone.** Log files were scanned in pieces of 1 MiB, and the allocator gave freed memory back at once. The restarted keeper still peaked at 311 MiB, and the two rebuilt ones at about 200.

**Cause.** An allocator that counted showed at most 113 MiB in use, while 384 were resident, 220 of them in huge pages. Freed memory was kept for a minute, and each rebuild ran on other threads.

| The restarted keeper's peak, one run each | MiB |
|---|---|
| As it was | 384 |
| No huge pages | 285 |
| No huge pages, and freed memory given back after 10 ms | 198 |
| The same, at once | 170 |

So the first attempt had mended one half. At 512 MiB and 1 GiB the finder measured 426 and 675, so the excess does not grow with the limit.

**Fix.** A node with a limit under 1 GiB takes no huge pages, and gives freed memory back after 10 ms. It must also purge once, since a purge that was already due in a minute
held up all others (291 MiB). The peak is then 193 MiB.

**Cost.** Such a node has more page faults. That was not timed.

**Test.** `overload/keeper-recovery-passes-memory-limit.py`.
