# What a break-in is, what excuses a refusal, and which replies count

## The problem
Four of eight alerts of severity 1 in a staged trial were innocent: anybody's login from an address that had guessed. Two real
break-ins had none. A crowd behind NAT paid for 30 guesses, and a provisioning server that falls back on a second account was named.
Verdicts were lost where a tap sees only replies, where a reply was first damaged, and where POP3S commands were pipelined.

## Break-ins
`guess_succeeded` now follows the account and not the client, so it lives in the user's partition. It counts refusals of the account at this
server from anywhere, refusals of this client on the account anywhere, or the pair's runs if the account or the password is part of one.
A client that has entered the account in the last two hours is its owner. What the old rule saw and cannot prove went to `suspect_login`, with severity 2.

| option | fault |
|---|---|
| Keep the old rule, and add one keyed by server | Two alerts of severity 1 for the usual break-in. |
| Keys `[user, server]` and `[user, client]` alone | The compiler routes by the address first, and put both in the central partition. A table keyed by the user alone decides the route. |
| A redirect as `login_succeeded` | A site that redirects everything would make any guess `repeated`, and the textbook rules define success as 2xx and 304. It is an event of its own, and takes nothing back. |

A first login now sends four updates where it sent three.

## Runs
A fourth password on one account, or a fourth account with one password, is no mistake. Such refusals go to a score that only their own account's
login lowers. Counting the accounts of one password was simpler, but two passwords on 15 accounts hid from it. A refusal can be in
both kinds of run, so 4 by 4 guesses would count as 28: the count is capped by all refusals. `slow_guessing` has no runs, since by estimate five
people who give up in 12 hours would name a large NAT.

## Falling back
Excusing by connection lets an account of one's own pay for three guesses in each. Excusing at a pair's first login needs an entry for every honest pair.
So a server excuses up to three refusals once in a window, and only that is remembered. Without a limit of 30 s between refusal and login,
the test of a slow guesser with accounts of his own failed by one guess.

## Replies
- **One direction.** A server sends no data before the handshake ends, so its SYN-ACK stands for one, and the verdict is `spoofable`. Asking for rising
  acknowledgements would lose Redis, which speaks once, and stops no forger. Successes count too, or every busy mail server would be named.
- **Damage.** A reply with a wrong checksum is held until the client acknowledges it or a sound copy comes. If the client's segments are flawed too, or
  it takes one such reply, the mirror is at fault and nothing waits.
- **A sound decoy after a short-lived guess.** Reading both ways was what let a few packets stall a worker. Each copy is now shown to a fresh reader, once,
  and the one with credentials wins.
- **TLS.** Letting a first message be a try accuses a pipelined poll. Dropping segments of equal length depends on how they are cut. A pause of 0.9 s does neither.
- **SIP's 403** counts for any method, unless the client has been let in as that user. The flow remembers that for its life, and the pair for an hour.

## An exemption that hid a fault
The thinning test had been excused for junk on TLS ports. Without that, and with damaged replies added, 23 runs of 20,000 cases differed, all in
`overlap_conflict`: junk had woken a reader in a stream that other taps do not ship. A conflict now needs a dialogue that began at its SYN or
that the server takes part in. What is left is junk inside a hello that is spread over two taps. Only that event is excused there, and
2 cases in 20,000 still differ (seeds 10,798 and 17,127), under the limit that `docs/protocols.md` states for false starts.
