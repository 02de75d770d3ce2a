# Networks, subscribers and taps

## The problem
No alert said whether its client was the operator's own, or which tap had seen it. Two bots behind one NAT address shared a key, so the second was
named only once the first had stopped.

## Choices
| Question | Chosen | Instead of |
|---|---|---|
| Where networks are kept | Among a rule set's settings, which already change at one packet time and are in receipts | A second schedule in control |
| How rules tell subscribers apart | The compiler gives them a `client` that holds the port block. No rule changes, no table moves, and with no block the code is as before. | A further key in each table of each rule, which users' own rules would lack |
| How an alert gets its tap | The central partition turns the rank in the alert's cause into a name, once its keeper knows the horizon beyond it | The name in every update |
| When alerts have these fields | Once a network or block is named | Always. A live tap and a capture of it have different names, so their records would stop being equal for everyone. |

`detect` on 8 s of generated traffic at 500,000 packets a second took 2.81, 2.60 and 2.75 s of CPU with no network, and 2.82, 3.28 and 2.84 s with every
subscriber behind a port block. That was an optimised debug build on a busy machine.

## Wrong guesses
- Keepers were thought to know the horizon. A replica heard of it only with the next trim, so a file of 5 s took 31 s. Keepers that hold the central partition
  now follow it while taps are named.
- It seemed enough to split the rules' keys. But flows remember what an address pair has reached and missed, so a scan of a neighbour's servers would pass
  for retries or an outage. That history now goes by the subscriber too. Before that change, the run above with no network took 2.81, 2.81 and 2.84 s.
