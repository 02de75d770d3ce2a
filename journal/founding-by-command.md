# Founding by a command

## The problem
Empty keepers founded a cluster if nobody called them within 0.8 s. They cannot tell a first start from a rebuilt site, so each fix gave them more hints:
a list of later keepers in each founder's folder, another in each client's, the departures that outdate those, a tentative founding that gives way, and a note of finished restores.
[Two cases stayed](what-a-keeper-can-know.md#what-stays). Folders that were all old enough founded a second cluster, and a start over waited for a keeper that had only been granted.

## Options
| Option | Verdict |
|---|---|
| One more hint | Any file can come back as an old copy. |
| A permit in the keepers' folders | Tried before. A copy of the folder replays it. |
| **An order over the network, for the running process** | Chosen. It names the keeper's random run, so a late copy of the frame founds nothing on a keeper that has restarted empty. |

The command was once rejected because it hangs deployment scripts. It still does, but the keepers' logs, `init`, the status and every waiting command name the missing step.

## Details that needed a decision
| Question | Answer |
|---|---|
| A keeper restarts in mid-founding | Its folder of control shows the order. The command goes on until every founder has a map, since until then one lost disk can take the order along. |
| The command is run on a cluster that has data | It exits with 0, so that a script can run it each time. |
| A folder that cannot tell whether there was a founding | It needs `--again`. That is each granted folder, and each from an earlier release. |
| `seine up` on emptied folders | It founds anew and says so. It sees every keeper's folder, so it guesses nothing. |
| Does a new founding wait for the charter's backup? | The order says so. That replaced `restore-finished`. |
| A first keeper runs at another address than the charter's | The first version asked only at the charter's, and seed 148 was never founded. The command now also asks where the other keepers have heard it. |
| A first keeper is lost for good before the founding | `presume-lost` once let the rest found. Nothing is stored yet, so the message now says to run `init` anew. |
| A second cluster with no source | It no longer gives way to the first. It exists only by an operator's order, so it is kept apart and named like any other. |

## What is left
An operator can still found a second cluster: with `--again`, or from a copy of the authority's folder that is older than the founding. Both keep their data, and name each other.

Old `Recall` entries in control's log have no effect now. They also put off a request that was proposed in the moment before the leader's keeper heard of them, and a replay grants such a one.
