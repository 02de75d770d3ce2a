# A victim's incident
Incidents belonged to attackers. An analyst who handled one hid its break-in, and a customer who had been broken into had no incident at all, or one that said only "scan".

## What opens it
| Option | Why not, or why |
|---|---|
| A second alert, with the victim as its subject | Rejected on paper. Every receiver would get each break-in twice, and an actor is by definition an alert's client. |
| The view decides from an alert's technique and direction | Rejected on paper. A log is applied again at each start. After an upgrade, a replica whose snapshot lay before an old alert would open a victim for it, and its neighbour would not. The view also knows no port blocks. |
| Any alert with the technique T1078 | Wrong. The example `intrusion_steps` has that technique on `nxdomain`, whose server is the resolver. So the subject must name the server. |
| **The rules label the alert with its victim** | Chosen. Old alerts have no label and keep their effect. No record shows the label, so those of one capture are the same as in 0.6.0. |

The victim is an ordinary actor, so its later alerts find its incident with no look-up. Its break-ins are parts of their own, since a worm is the victim and then the attacker of one rule.
A record stores which parts those are, and a mark's note, in a trailer that only such records have. The other 500,000 stay as small as they were, and format 7's bytes are read as they are.

## Choices
- A silence of a prefix leaves the break-ins in it alone. An internal attacker's /24 often holds its victim.
- Any new break-in brings a handled victim back. By attempts alone, one that had scanned 10,000 hosts would have needed 5,000 more.
- `--ours` keeps the heaviest first, as every list does. Only the console's tab asks for victims first: in a trial with 99 hosts of ours, the two victims were among the last four.
- The cluster cannot prove who set a mark. An actor gets a caller's role and not its name, and HTTP tokens have no names.

## Rules that watch victims
`on alert suspect_login { owned[server] = client }` puts `owned` in the central partition, and a handler of `flow_started` that reads it then sends every flow there. The warning looks for central work of a common event
that no earlier tier's test narrows. To warn only where there is no test at all was rejected on paper: an ignore list, `proto == TCP` or `direction == "outbound"` would have hidden it.

## A wrong guess in the console
Fixed widths for the columns of client and server showed every IPv4 port. They also left the summary 200 pixels, and a test that clicks the middle of a row then timed out, most likely on an address's link. The cells wrap instead.
