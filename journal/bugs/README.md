# The bugs of 0.4.0
Outside checks of 0.4.0 numbered its bugs: K for those shown on real processes, J for those that this journal had recorded, and N for what the manual
excused. Each fix has a file here. The README lists what is [open](../../README.md#known-issues), and [`testing/bugs`](../../testing/bugs/README.md) has the scripts.

| Rows | State |
|---|---|
| [K1](k1-groups-founded-twice.md), [K2](k2-units-kill-nodes.md), [K3](k3-oversized-messages.md), [K5](k5-forwarder-misled-by-neighbours.md), [K6](k6-another-charter.md), [K7](k7-logs-that-step-back.md), [K8](k8-source-ahead-pins-the-journal.md), [K9](k9-keepers-and-addresses.md), [K10](k10-copied-folders.md), [K12](k12-readers-keep-stale-seeds.md), [K13](k13-tap-left-behind.md), [K14](k14-one-tap-ends-the-others.md), [K18](k18-harmed-or-hung-spool.md), [K19](k19-upgrades-and-reloads-lose-frames.md), [K24](k24-frames-count-twice.md), [K53](k53-http-port-moves.md), [J3](j3-checkpoints-that-do-not-load.md), [J4](j4-node-that-spins.md), [J6](j6-forwarder-trusted-the-cache.md), [J16](j16-malformed-batches.md), [J17](j17-overflows-from-frames.md), [J31](j31-pipes-and-forgotten-files.md) | Fixed. Each file says what its fix does not reach, and what the check of it found. K7, K13, K14, K18 and K24 have open siblings. |
| [K4](k4-wild-stamps.md) | Fixed, but for two wild stamps in a row that rise. |
| [K11](k11-bad-sectors-and-flipped-bits.md) | Fixed, but for bad sectors on most keepers, and several wrong bits in one small file. |
| [K17](k17-horizon-passes-frames-on-their-way.md) | The restart is fixed. A tap that starts in an outage still loses its spool if it joins over 2 s after the others, and now and then if sooner. |
| K16 | The detour at a reload went with [the reload's fix](reloaded-ingress-leaves-at-a-stall.md). A standby with no link no longer relieves a paused writer, since [K13](k13-tap-left-behind.md) waits for it. The writer that is cut from its journal is open. |
| [K25](k25-older-file-bars-the-growing-one.md) | Fixed, but for input that breaks off. |
| [K39](k39-waits-start-again.md) | The waits are fixed. Rereading is open. |
| [K41](k41-pool-shrinks-while-taps-wait.md) | Shrinking is fixed. Growth after Ctrl-C or an install is open. |
| [K43](k43-tuning-that-stops-the-cluster.md) | The tuning is fixed. Memory in recovery is open. |
| [K44](k44-exit-code-for-an-old-refusal.md) | The exit code is fixed. The API is open. |
| [J5](j5-rotated-files-out-of-sight.md), [N27](n27-what-no-forwarder-can-know.md) | Fixed where the rotated file can be seen. The rest has no fix. |
| [J7](j7-torn-sectors-and-empty-founders.md) | Torn sectors are fixed. Empty founders are fixed where a later keeper reaches them, and otherwise open. |
| [J37](j37-search-depends-on-cores.md) | The search no longer depends on the cores. The costly traffic is open: `seine-cost 1000 52 25` finds it too. |
| [J40](j40-shards-for-a-starved-node.md) | A starved node gets no more shards. The recorded seed was not run. |
| [N3](n3-dead-tap-holds-alerts.md) | The loss is fixed. The delay has no fix. |
| [N24](n24-skipped-updates.md), [N25](n25-what-no-replica-can-know.md) | Fixed in part. The files argue why the rest has no fix. |
| N18, N29 | Went with J31 and K13. |
| K15, K20, K21, K22, K23, K26, K27, K28, K29, K30, K31, K32, K33, K34, K35, K36, K37, K38, K40, K42 | Open, with their scripts. No fix was tried yet. |
| K45, K46, K47, K48, K49, K50, K51, K52 | Open, with browser tests. K50's "all three are down" was not reproduced. |
| J1, J9, J11, J12, J13, J14, J19, J20, J21, J22, J23, J24, J25, J27, J30, J32, J33, J34, J35, J36, J50, J52, J55, J56, N2, N4, N5, N6, N7, N9, N10, N11, N12, N14, N15, N17, N19, N20, N21, N22, N23, N26, N30, N35, N36, N37, N38 | Open, with a script that shows the row or its main case. N20 is wider than recorded: an ordinary ClientHello of 1,900 bytes is missed. |
| J10, J15, J18, J26, J29, J39, J54, N8, N13, N16, N31, N32, N34, N39 | Open, and shown in part. J39 gave delays of only 13.5 s. J54's `/dev/zero` was already mended. What is not shown of J10, J15, J26, J29 and N39 has the same frames as honest traffic. |
| J28 | All six cases were built and named. An attack sends the same frames up to the alert, so there is no test. |
| J8 | Not reproduced in eight takeovers amid drops. |
| J2, J38, J43, J44, J46, J47, J48, J51, J53, N33, N40 | Open, with no test: they need more scale or other hardware. |
| J41, J42, J45, J49, N1, N28 | Not tried yet. Of J49, the units' start and reload have now run under real systemd. |

Later checks found more. [Those that are open](open-finds.md) share a file, and these are fixed:

- [An overload of all worker nodes got a straggler's grace](grace-for-a-passing-straggler.md)
- [A seed pointed for ever at a dead keeper](hints-at-a-dead-keeper.md)
- [One full disk stopped the whole cluster at an upgrade](k11-full-disk-stops-an-upgrade.md)
- [A quiet link's last frame was lost for good](quiet-files-last-frame.md)
- [A reload after a tap was renamed counted every frame twice](reload-with-a-renamed-tap.md)
- [A reloaded ingress left at any stall of 4 s](reloaded-ingress-leaves-at-a-stall.md)
- [A running node took a renewal that could not work](renewal-with-another-role.md)
- [A slow clock threw the cluster's time ahead](slow-clock-throws-time-ahead.md)
- [Two keepers of one name committed two histories](two-keepers-of-one-name.md)

## What the fixes cost
`seine bench -r gen:seed=N,rate=2M,seconds=20,taps=4`, and 15 s of the same with `--pace max`, on 32 idle cores of an AMD EPYC. b38856c and 15da642 ran in
turn, with a fresh seed each time. Nothing was refused, and all alerts equalled the reference's. The source is generated in the ingress, whose figure includes that.

| ns a packet, three runs | 0.4.0 | With the fixes |
|---|---|---|
| Paced, all | 482, 477, 461 | 490, 532, 465 |
| Paced, keepers | 72, 73, 67 | 96, 108, 94 |
| Paced, slowest alert in s | 0.29, 0.29, 0.29 | 0.29, 0.31, 0.29 |
| Full speed, all | 369, 448, 324 | 422, 436, 390 |
| Full speed, keepers | 53, 51, 41 | 92, 78, 68 |
| Full speed, Mpps | 14.1, 11.1, 16.0 | 13.0, 11.9, 14.1 |

Keepers take a third to a half more CPU. The likely causes are the [second sync](j7-torn-sectors-and-empty-founders.md) and the [check of a file's
batches](j16-malformed-batches.md), which were not timed apart here. Live taps were not timed.

## The package under systemd
systemd 252 ran the Debian package in a container, with the shipped units, copied for six keepers. A live tap carried 2,000 frames a second for 330 s. The
ingress was reloaded, the cluster grew from three keepers to six, and the alert log's three holders were killed for 90 s. Before [K1](k1-groups-founded-twice.md)'s
fix the log ended with 0 of 420 alerts. On e8cf54c it had the reference's 422, `eve.json` equalled it, and no unit had restarted.

## Records under random faults
`testing/bugs/record/load.py` held in 13 of 14 runs on 0.4.0, and in 4 of 7 on 09d71cd, on four cores of a busy machine. Every failure was of frames refused as
`overload` (seeds 96101, 96103 and 96104), which looks like K15. Whether the fixes made that more likely was not measured.
