# Readers across a change of rules

## The problem
One simulator seed in about 100,000 lost an HTTP login. Its rules stopped reading logins and took them up again 2 s later. A flow's readers outlived
both changes. In between, the reference's went on with whole packets and the worker's with what ingress shipped, which was no longer their bytes.

## The design
At a change, every flow drops the readers that the new rules have no use for. It costs one pass over the flows for each change.

| Option | Random flows that differ across two changes |
|---|---|
| Keep the readers, as before | 88 of 3,000 |
| Drop them | 35 of 10,000, or 22 of 20,000 without the flows whose start a source must see |
| Also end a session that has none left, though one direction has yet to start (kept) | 7 of 20,000 |
| Drop them at a flow's next packet | Not built. A worker does not get the same packets as the reference. |
| Go on shipping what earlier rules needed | Not built. A flow can last for ever, so dropping a rule would never save anything. |

Those seven are ClientHellos that are under way from client port 53 or 80. The likely cause is that the thinner files a direction by whether its ports
carry only ciphertext, which changes when port 80 is no longer read. The test leaves these out, and [the guarantees](../docs/guarantees.md) list them.
