# Alerts waited while rules were built (J85, J65, L7)
**Found by** the review of the known issues.

**How it showed.** With no fault, alerts took 5.3 s as 900 patterns were applied, and 4.2 s for a million names in mixed case.

**Cause.** Control, each ingress, the workers and the store built the rules one after another, each in its working path.

**Fix.** Control's leader holds back a change with over 512 KiB of text or four new patterns, and announces its rules in the long polls. Every node builds them on another thread.
The change is made once all have, or after 8 s. Nothing of this is stored. An ingress also keeps what each version needs, since it compiled the former one again.
The same changes then gave 1.3 to 1.6 s, against 1.2 s with none (single runs).

**Cost.** Such a command takes about a second longer (reckoned), and sends its rules twice.

**L7** was not shown: three loads of two million addresses gave 1.2 s before the fix too.

**Tests.** `delay/building-rules-*`, `many_new_patterns_wait_…` and `two_changes_take_turns`.

**Still open without spare CPU.** With five such clusters on four cores, 900 patterns made alerts 3 to 24 s late in 27 of 28 runs, and `lists` passed 2 s in 2 of 23. The builder has the same priority as the node's work,
and after 8 s the change is made whether or not it has ended. Those are the likely causes, which were not traced. The scripts stay in `open.txt`.

**Since then, the change is refused** if a node has not built it within 8 s, so no node builds rules in its working path. The refusal names the node. Rules that take longer on every node
would then never pass, so nodes go on building for 5 minutes, and the same command succeeds once they are done. A builder at the lowest priority was considered and not built: any busy
neighbour would then bar each change. What is left is the CPU that the builder takes from a starved node. Test: `rules_that_are_not_built_in_time_…`.

## Builds yield to the work
Four such clusters on four cores, beside a machine at a load of 60, gave these slowest alerts, in seconds.

| Build | 900 patterns | A million names |
|---|---|---|
| faf34aa5 | 1.33, 1.36, 1.42, 1.69 | 1.61, 2.25, 2.44, **8.39** |
| With all four changes below | 1.20, 1.21, 1.22, 1.26 | 1.99, 2.03, 2.09, 2.47 |

They were only timed together.

- **Silence passed for a built rule set.** Control made the change once no node had said for 400 ms that it lacked the rules. A starved node says nothing while 14 MB reach it, and then compiled them in its
  working path. That is the likely cause of the 8 s. A node now counts as lacking them from when it is told until it says otherwise, or has been silent for 4 s. Test: `silence_does_not_pass_…`.
- **Builds run at nice 10**, in nodes and in the two commands. That leaves them a tenth of a core beside a busy neighbour, which answers the worry above. No lock is held while patterns are built.
- **`rules apply` built its patterns three times**, at 4.5 s of CPU each, since it dropped them between its checks. It builds them once.
- **A text constant was copied at each stage**, and a quarter of all samples were the kernel zeroing pages for the builders. Copies now share their bytes.

The three cases then ran side by side on four cores, 30 times each and twice over, at a load of 100 to 200. These are the slowest alerts.

| Case | First 30 | Second 30, on a later build |
|---|---|---|
| Patterns | 1.2 to 1.62 s, and **2.03 s** once | 1.19 to 1.42 s |
| `lists` | 1.2 to 1.62 s, and **2.25 s** once | 1.15 to 1.78 s |
| `text` | 1.3 to 1.92 s | **Over 2 s in 4 of the first 7**, up to 2.76 s. It was then stopped. |

The two single failures came in the same half minute, as other timed runs and Valgrind were pinned to those cores. I take them for keepers that were all starved, which is another row, but ran no control beside them.
So all three stay in `open.txt`: a second series that holds does not explain the first.

What is left for megabytes of text is not the build. Each map carries the whole text to every node, and keepers write it as JSON, which takes about 2 s of CPU in all, in the nodes' own threads.
Maps would have to name the text by its hash, as they do lists.
