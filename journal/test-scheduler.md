# One scheduler for all tests
**Problem.** 0.5.0's CI took 40 minutes, and failed by chance in three runs of six. Its phases ran one after another, and all tests shared one disk and the kernel's lock on links.

**What the time was.** With each test's duration and CPU recorded, 0.5.0's tests on real processes came to 10,500 s, but only 2,800 s of CPU. Those that only compute took 2,100 s of CPU.
So slots were the limit, and not cores. [The manual](../testing/suite/README.md) has the design.

| Choice | Why |
|---|---|
| A RAM disk for each test | Another test's writes cannot delay its syncs. The tests of the disk code keep the real one. |
| `setsid` for each test | Linux shares the CPU among such groups first, so a test with many threads cannot starve one with few. `nice` has no effect across them. |
| Cores are counted, and not pinned | A cluster works in bursts that use many cores for a moment. |
| Companies run one after another | It is simpler than mixing them, and costs each company's tail. With no durations, one tail was 113 s. |
| The fresh seed comes from the Rust sources | A run of a commit then says something about the next run of it. |
| Failures are printed last | A log is often cut to its end. |

An earlier scheduler of the same kind, with 38 cases of the outside check and a new seed in each run, passed twice on a quiet machine and then failed once, after 738 s. That log was lost, so
the cause is unknown. This one takes three of those cases.

## Runs
All on 32 cores. A load is that of the machine, with other work beside the tests.

| Commit | What | Load | Seconds | Result |
|---|---|---|---|---|
| 3e16a89's code | 1,059 tests on real processes | 70 | 553 | Passed |
| 89dce315 | `.ci/run`, new checkout | 50 to 80 | 1,241 | 7 failed: six on new code, and one old bug that a fresh seed found |
| 6c280efc | `.ci/run` | 75 to 230 | 1,205 | 9 failed: eight as above, and `stuttering-worker-*` |
| da8f469e | `.ci/run`, beside builds | 10 to 25 | 1,242, of which the tests took 768 | 1 of 2,170 failed: `full-disk-leaves-*` |
| dc2fd8cd | `.ci/run`, built beforehand | Quiet | 745 | Passed |
| The same tree | `.ci/run`, new checkout | Quiet | 1,065 | 1 of 2,174 failed: `any-never-counts-*` |
| dc2fd8cd | The 1,104 tests on real processes, three times | 30 to 100 | 463, 481, 476 | Passed |
| 5343dd26 | `.ci/run`, beside builds | 100 to 550 | 1,707 | 12 failed: seven and probably two more in a new hang of the flows' table, and three on other new code |
| 8181d18b | `.ci/run`, beside builds | 50 to 220 | 1,459 | 3 failed: two on new code, and `stuttering-worker-*` |
| 5c72c811 | `.ci/run`, beside the next row | 30 to 130 | 1,134 | 4 failed: three in a new bug with files that break off, and `quiet-tap-sheds-*` |
| 5c72c811 | The 1,063 tests on real processes | 30 to 130 | 355 | The same three failed |
| 2eeb7e90 | `.ci/run`, beside builds and the next row | Busy | 1,426 | 1 of 2,263 failed: `a_clock_that_is_off_is_named` |
| 2eeb7e90 | 1,025 of the tests on real processes | Busy | | Passed |
| 8a7fa4c9 | `.ci/run`, built beforehand | Nearly quiet | 685 | All 2,264 passed |
| 08a8142d | `.ci/run`, with its builds | 60 to 105 | 1,377 | 2 of 2,296 failed, since the public captures were not beside that checkout |
| ac457e33 | `.ci/run` | 20 to 105 | 977 | 7 of 2,319 failed: six scenes after da96e5ec, and the missing probe of a spool |
| 0ef78594 | `.ci/run` | 40 to 100 | 991 | All 2,326 passed |

## Cases that failed by chance
| Case | Cause | Since then |
|---|---|---|
| `taps/waiting-successor-costs-*` | Not traced. A tap refused frames, with 40 scripts at once on a loaded machine. Its spool has little to spare. | A provisional run gives that tap its credit back. It runs among few. |
| `the_files_hold_each_alert_once` | A real bug: a `copytruncate` of nothing but a torn line | Fixed; 24,000 cases pass |
| `overload/keeper-recovery-passes-*` | The store's larger share left a keeper at 257 MiB of 256. | It keeps room to rebuild another, and peaks at 173 MiB. |
| `delay/stuttering-worker-*` | Not traced. The load was near 230, so both of its nodes were probably starved, and neither stood out. | 36 of 36 at a load of 11. It failed once more, at a load of about 90. |
| `overload/quiet-tap-sheds-*` | [A real bug](refusing-at-the-head.md#why-it-was-taken-out): a quiet tap's scans passed for a flood. | Fixed; 24 of 24 runs under load held |
| `a_clock_that_is_off_is_named` | `faketime` names a semaphore by its process id. Tests with their own processes have the same ids, and a killed process had left one behind. | Each test has its own `/dev/shm`. |
| `taps/any-never-counts-*` | It read the count 2 s after the drops, and [that is exact after 2.5 s](bugs/j22-few-hidden-frames.md). Until then the cluster's own frames on loopback cover some up: 67 of 600 once, where it allowed 60. | A blind span must be listed after 2 s, and it waits for the count. Then 1 run of 200 showed a real bug: frames that were unread at the capture's start covered up as many for good. That is fixed. |

Only `any-never-counts-*` and the case below have had their 200 runs.

## A full disk at a restart
`keepers/full-disk-leaves-*` failed in 17 of 190 runs of da8f469e, and in 0 of 50 with 0.5.0, so this is a new bug. The keeper with the full disk opens a replica, settles, fails
at its first write and closes it, once a second. The other two never get its answer to their rejoin.

The first guess was that their requests miss its short moments. Asking it back before answering it changed nothing: 10 of 200 runs failed, and that was undone.
The cause was the memo, with which it settles on one peer's word, before the other has asked. A replica that stops on a disk error now drops its memo, and 200 of 200 runs held.
CI runs the race, and both orders of the start.

## Overlapping the builds
**Problem.** CI took 23 minutes. By the durations, the tests needed 7,700 s of CPU. Measured by a wrapper around the compiler, the tests' build takes 2,100 s and the release 1,000 s, half of that at its link.
So 32 cores need at least 6 minutes. The rest was waiting: for the lints, for the release, and for each company's longest test.

| Change | Expected gain, from the durations |
|---|---|
| Lints in a target folder of their own, and the release, run beside the tests' build and the `any` company | The lints' time, and the release's tail |
| No increments, and no examples, which the lints check | Not measured |
| `known` runs beside `any`, and `crowd` starts beside the last of `any` | About 70 s of the longest seeds, and all of `known` |
| A syslog test that sleeps for 323 s starts with `any` | It had set the length of `crowd`. |
| A test of the crowd gets at least 0.6 cores, and not 1. Most use 0.15. | About 80 s |
| 190 scripts got their durations | They had started last. |

Cutting the longest tests into parts was not needed: they now end while the crowd runs. Letting `any` fill the crowd's idle cycles without counting its cores would save another two minutes, and was rejected as less steady.

To try the closer packing, all 621 scripts ran on 4 cores as if those were 7, beside builds that kept the machine's load at 50 to 140. 620 held.

| Case | Cause | Since then |
|---|---|---|
| `overload/many-alerts-* incidents small` | [A real bug](bugs/many-alerts-take-a-keeper-past-its-memory.md#the-workers-blind-spots) | Fixed |
| The double click on a row | [A real bug](bugs/dialog-closes-its-successor.md) | Fixed |
| `a_takeover_does_not_begin_an_overload_anew` | Not traced. Its ten cases give the same frames on 2 and 4 threads, and have 3 s to spare, so it cannot fail by chance. The one failure was probably on other code. | |
| `overload/quiet-tap-sheds-*` ran out of time | Not traced | 11 of 11 held, 8 of them four at a time on one core |
| `delay/late-mirror-*`, in that run of 621 | Not traced. The late mirror wrote for 6 s instead of making way after 2.6 s. Jitter of 80 ms in its frames does not cause that. | 28 more runs held |

The first whole run, of c92d4d26, took 31 minutes beside other work that kept the load at 100 to 200, so its time says nothing. It used 14,000 s of CPU. Of 2,977 tests two failed, both in the simulator and not by chance.
On two cores at such a load, the 561 Rust tests outside `any` passed, but for one whose page had been replaced during the run. Those of `any` were not run on two cores.
The second, of 56d0cee3, took 17 minutes and 13,300 s of CPU, at a load of 45 to 195 and with its dependencies built. Three of 3,012 tests failed, none by chance: each was a new bug.
So no test on real processes failed in either run. The aim of 11.5 minutes was not shown.

## Three that failed by chance
| Case | What was found | What changed |
|---|---|---|
| `taps/crashes-lose-* overflow`: "nothing was dropped", once | The ring of 1 MiB holds 13,000 of these frames, and the longest absence brings about 22,000. But each core has a block of its own beside the ring, for 1,600 more. A sender that a busy machine moves over six to ten of its 32 cores finds room for all. That is inferred, and was not reproduced on four cores: there a sender that roams had 5,978 to 13,487 drops in 48 runs, and one that stays 8,546 to 10,876 in 20. | The sender stays on one core. The product was right. |
| `delay/late-mirror-*`, 1 of 29 on faf34aa5 | The writer kept its turn for 6 s, which fits the bar of 4.5 s that c68ea4a5 took out. Since then it has held in 11 runs, and in 40 more that ran four at a time on four cores beside three searches for cost. | Nothing |
| `overload/quiet-tap-sheds-*` ran out of time | **Not traced.** No output was kept. Each of its waits has a limit but two: for the flood's sender, and for tcpdump to end. It held in 9 of 9 runs at a load of 60 to 100, in about 30 s each. | A script that is ended now prints the stack of each of its threads. |

## The taps' scripts under load
All 95 fixed cases of `taps/`, `late-mirror-*` and `quiet-tap-sheds-*` ran four times on four cores, at a load of 100 to 270: 378 of 380 runs held. The tap drill and the four outside cases ran with four fresh seeds.

| Case | What was found | What changed |
|---|---|---|
| `taps/crashes-lose-* socket`, once in CI | [A real race](a-ring-that-outlives-its-process.md#a-false-drop-after-a-crash) | Fixed, and forced by `socket counting` |
| `taps/writer-outruns-*` could not judge, twice | Its 24 changes of links took over 6 s at a load of 170. Other tests' hold on the kernel's lock could do the same. | It runs in `still_links`. |
| The drill's `starved` lost 557 frames on the tap that is not paused | Both taps had a ring of 1 MiB. The seed puts one of them on a packet socket, where that lasts 0.16 s, so one short stall failed it. | Only the paused tap's ring is small, and lasts about 2.5 s either way. It then passed under 20 seeds, at most two at a time. Four at a time beside the scripts and a sweep, on the same four cores, 19 of 20 failed by delays, and two of those also lacked alerts. |
| All four drills, and 4 of the 16 outside runs | Alerts were late, in many cases at the same seconds, and one sender fell behind. No other frame or alert was lost. | Nothing. They judge delays, and had no spare cores. |
| `quiet-tap-sheds-*`, by reading | Its relief would fail on a thread that has just ended. | It passes over that thread. |
