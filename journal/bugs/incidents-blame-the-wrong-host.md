# Incidents and their exports claimed more than was proved
**Found by** two testers of 0.7.0.

| How it showed | Cause | Fix |
|---|---|---|
| A guesser whose user was `192.0.2.50:4096-4607` had that neighbour listed among our hosts that attack. | The actor was read from the subject's words, whatever their types. | Where a text would pass for the actor, the alert gets a hidden label with only its addresses. |
| A host that called itself 8.8.8.8 in one customer's VLAN had that address blocked for all. | The block list ignored zones. | Each zone has its own list, and `--zone` chooses it. |
| A victim stayed handled when its attacker got in as root too. | The second break-in repeated the first's key. | A guesser's further account, or its real break-in after a forged one, has the user in its subject. |
| Evidence for an abuse desk vouched for 20 connections that were made up inside a tunnel. | It took an answered TCP flow for a proof. | It says whether the incident is proved, and that no record proves an address. |

A mark for tunnels in each record would not have made the old sentence true: a server answers a forged SYN too, and records read no sequence numbers.

**Cost.** With `--zones`, a plain `seine blocklist` has only the traffic in no zone. Alerts that are already saved keep their actors.

**Tests.** `an_address_is_blocked_only_in_…`, `verdicts/guesser-chooses-*`, `address-in-a-zone-*`, `handled-victim-*` and `history/evidence-vouches-*`.
