# The final check of 0.5.0
**No saved alert was lost or doubled, and no accepted packet was applied twice. Six of 25,000 fresh seeds fail, and five of 70 outside cases broke.** [The README](../docs/known-issues.md) lists what is open.

All ran on one shared machine of 32 cores, with nodes in namespaces. The figures are of 66fd3f4a. [One condition in control's hold](bugs/restarted-taps-passed-for-an-outage.md) was undone afterwards.

| Check | Result |
|---|---|
| Five records of random faults under load, by somebody who wrote no fix | Every promise held. Before the last fixes, 26 of 30 held, two showed documented behaviour, and two timed out in the harness. |
| `seine drill`, each fault once at 100 kpps | Every promise held, and the slowest alert took 5.5 s. |
| 60 to 120 workers and back, at 2 Mpps with 1.5M held flows and a scanner of 50,000 a second, once with a worker node killed in the move | 1,761 alerts were equal, within 1.6 s. None of 162M frames was refused. |
| `seine bench` at 2 Mpps with that scanner, for 30 s | 685 alerts were equal, within 0.35 s. |
| The outside check, with upgrades from 0.1.0 and 0.3.0 | 65 of 70 held. Those from 0.2.0 were not run, but its saved samples open. |
| The README's test command on two cores | It passed on 6fdc1a90, in about 23 minutes. |
| The long tap drill, `aged`, real systemd, and several machines | Not run |

| Outside case | What broke |
|---|---|
| `starved_worker`, `crowd_overload` | Alerts took 28 s and 32 s [at the overload's onset](bugs/j39-late-at-the-onset-of-an-overload.md). |
| `spool_and_standby` | All alerts [waited for a writer that may hold frames](bugs/stopped-standby-ends-the-source.md). |
| `fresh_standby` | Of five runs, two had alerts after 15 to 21 s, and in one all waited for a seal, which the status asked for. On bd38f9b3 one of four was late. |
| `standby_reordered` | One of five runs listed a gap with no frame lost, and lacked 7 of 296 alerts. Another had two alerts at 2.0 s on a busy machine. It is not traced. |

The seeds ran from 77990000. [The six, and `fresh_standby`, were traced afterwards](bugs/failing-seeds-of-0.5.0.md).
