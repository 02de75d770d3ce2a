# Login rules as running scores, and verdicts that the packets support

## The problem
The login and rotation rules of 0.2.0 had 604 lines and 62 settings, and weighed failures against capped sets of good accounts.
Every good login went into the store. On SSH, which shows no user, any login forgave the three failures before it, so one valid
account hid any number of guesses. One spoofed `-WRONGPASS` accused any address, and health checks raised `encrypted_guessing`.

## The score
A guess adds 8 points. A login takes back up to 3 typos on its own account, and earns 1 point, once in 5 minutes for each account.

| question | options | choice |
|---|---|---|
| What does a login earn? | Something each time lets one account pay for anything. Nothing but its typos accuses a crowd, where up to 6% of logins fail for good: stale devices, typos in the name, people who give up. | Once in 5 minutes for each account. By estimate, once a minute lets one mail client hide 90 slow guesses in 12 h, and once an hour leaves a crowd in debt. Five minutes still hid 18, and spared 45 guesses in 8 h, so in `slow_guessing` only a client with 8 accounts earns points. |
| Whose typos, on SSH? | By client and server, as before, hides guessing. By client port can be forged by binding the port. | By connection, since a server allows no change of user. |
| Who remembers the 5 minutes? | A table in each rule took 39 MB on workers for 50,000 accounts. | The pair's history, once, as `routine`. |
| Many clients at one server | Clearing a client at any login let a botnet share one account. | A client is cleared only when all its failures were typos. |

A score banks no credit, and two cases need some. Both failed their tests at first. A database outage refuses known clients
before strangers, so those raise a second score that is subtracted. Three people who mistype 11 times made the next honest login
a break-in, so the accounts that a pair has just used are subtracted too. That score is on the worker.

NAT64 puts unrelated IPv4 clients into one /64. Those in `64:ff9b::/32` are grouped as IPv4. A translator with a prefix of its own
looks like one host with many addresses, and needs `threshold` for that prefix.

## Numbers
| | 0.2.0 | now |
|---|---|---|
| lines, and of those code | 604, 487 | 441, 351 |
| settings, and of those beyond `threshold` and `window` | 62, 38 | 28, 4 |
| 150,000 good IMAP logins of 50,000 clients, login rules only: store | 19.1 MB | 0 |
| the same: updates | 450,000 | 100,000 |
| the same: CPU of three keepers, three runs each | 1.31-1.36 s | 0.40-0.45 s |
| the same: state on workers | 11.6 MB | 18.2 MB |
| the same: CPU of two worker nodes | 0.69-0.71 s | 0.70-0.81 s |

One case got worse: 30 guesses on many accounts, behind an address where 200 accounts log in, were named by the old ratio and are now
paid for. At 16 accounts a guess, by estimate, the worst honest crowd would barely cover its own failures.

The aim of half the lines was missed. Each of the twelve rules keeps its own subject, evidence and sentence. Dropping the typo
tables would save about 25 lines, but each account would then have to earn 3 guesses, and a crowd would hide a sprayer.

Days of the generator's lookalikes, as in [honest hosts](honest-hosts.md), each with about 13,400 attacks and 11,600 decoys, had no
fault on any seed that was tried. One of them, seed 13, had raised a false `password_guessing` with the earlier rules. No planted attack
was restated.

## Sessions in TLS
A session was short unless it showed more than a refusal does. Now it is short only if it shows a refusal: a message long enough
for credentials, a reply as long as a refusal, and then at most further tries and one goodbye. Counting pairs of successive replies
was considered first, but by hand it gives a POP3 poll as many as a refused login. Dovecot 2.3 and PostgreSQL 15 then ran on loopback against
Python's libraries, curl and psql, under TLS 1.2 and 1.3, with and without STARTTLS. Those 78 scenes were made after the change.

| | 0.2.0 | now |
|---|---|---|
| honest sessions that looked refused, of 48 | 27 | 0 |
| refused sessions that were found, of 30 | 30 | 30 |

A later trial with `swaks --pipeline` and Postfix still raised the rule: SMTP accepts a login, a pipelined envelope and a mail with
replies as long as refusals. A cap on a try's length would have spared only longer mails. So in SMTP a second, different reply with no
prompt before it shows a login. That gives up sessions which try CRAM-MD5 more than once, or before PLAIN. Forgetting a
refusal at each prompt would also have spared a monitor that stops after RCPT, but accused ordinary mails again.

A guesser that sends another command between its tries looks logged in. A monitor that logs in by SMTP and leaves looks refused.

## Other readers
- **AsyncSSH** 2.26 sends no IGNORE before its request for the service, so that request passed for one and every size after it was off.
  Of 240 connections to OpenSSH, Dropbear and AsyncSSH, 97 were counted as the servers logged them, and 238 are now.
- **SIP's 403** to a call may be Asterisk's wrong password or Kamailio's "not relaying". Packets cannot tell, so only REGISTER counts.
- **MySQL** asks for the whole password when its cache is cold, too. A client that then leaves counts as refused, as its login did fail.
- **MySQL's health checks** send no password, and count as one stale try. The refusal's "using password: NO" was tried first, but error
  1698 lacks it. The request's empty scramble says the same in every language.
- **A refusal by itself** counts only after a whole handshake. A tap that sees only the server's direction loses those verdicts.
