# Victims were made up, left out, or foreign
**Found by** two testers of 0.7.0, which brought victims' incidents.

| How it showed | Cause | Fix |
|---|---|---|
| A stranger's unanswered VXLAN datagrams gave 50 untouched hosts `broken_into` and severity 1, just as the real victim. | Incidents did not read the alert's `spoofable`. | Such a break-in has severity 2 for its victim, who is `maybe_broken_into` until one is proved. It does not come first, and reopens nothing. |
| Of three subscribers behind one NAT address, only the first got an incident. | The subject held the server's address, so later break-ins were repeats. Guesses at one subscriber also counted against its neighbour's account of that name. | Rules on break-ins name and count `server.subscriber(server_port)`. |
| A server on the IPv4 Internet was a victim of ours, behind the network `nat64`. | Any named network made a victim and a direction. | A victim must be `is_ours`, and `nat64` is outside for the direction too, or an attacker there would be ours. |

An unproved victim keeps an incident, since an unnamed mirror proves nothing either. The severity that is already stored tells the two kinds apart, so no format changed. A user's rule with no evidence `spoofable` is believed, as before.

**Tests.** `a_break_in_that_anybody_could_make_up_…`, `verdicts/strangers-datagrams-*`, `verdicts/second-subscriber-*` and `verdicts/foreign-host-behind-nat64-*`.
