# Replies after a gap, and in another flow
**Problem.** After a missed segment, 0.5.0 took the gap to hold one message, and believed the pairing again after 1 or 8 turns. Where that guess was wrong, a public
page's 200 became a guesser's break-in. IMAP, Redis, SMB and LDAP each had a queue and a rule of their own, and forgot logins beyond 64 to 1,024.

| Option | Outcome |
|---|---|
| No success for the rest of the connection | `logins/http-gap-ends-all-successes.py` records it: a proxy is named for its users' typos, and a break-in is missed. |
| A field `uncertain` on `login_succeeded` | Rules that were written before it would take false successes for real. |
| Read Redis whole until its login is settled | A source sees one direction, so it would ship the data of every connection. |
| A timer of 1 s after the last reply | Not built. POP3 servers delay a refusal for longer, and the reply to USER would then pass for that to PASS. |
| **Hold the success, and prove the count from its end** | Chosen. |

If replies are owed to missed commands, the last commands' own replies find nothing waiting. So a rest without such a stray reply proves every pair since the gap.
`login_unpaired` excuses typos meanwhile, since a busy proxy may never rest.

**Wrong guesses.**
- A close is not always a rest. With the first request and the last reply of a batch missed, the count is even by accident. So a gap that surely held a command must have had its stray reply.
- Counting every stray `-ERR` that speaks of a password made POP3's reader count Redis's errors, since both read a flow on an odd port.
- A reader whose stretch ended before the first reply was dropped with its logins. That hid a batch of 30 guesses behind a PING.

## Pairing from the end
The first build dropped what was held at a stray reply or a second gap, and waited `flow.tcp_idle`, 300 s, for a silent server. A success that a timer had read got no timer at all.

| Problem | Option | Outcome |
|---|---|---|
| A client that never waits | Keep tries and successes by their places, and move each success back once for each stray reply | Chosen. TCP's numbers say whether the last command and reply were read. |
| The wait | 1 s for all | Not built. A page's 200 would pass for a guess's while PAM delays the refusal. |
| | 1, 4 or 20 s, by what the reply and the client have shown | Chosen. A connection has one such timer, which sets itself again. 4 s for HTTP and POP3 let a guess in whose refusal took 15 s. |
| A second gap | Keep the pairs of a client that takes turns | Chosen. A reply that is the first to acknowledge unread bytes is no sign of pipelining. |
| Mid-stream | Doubt every success | 7 of the 9 tests of old clusters failed, since break-ins by FTP had later times. |
| | The same, but for a reply that only a login gets, among tries of one user | Chosen. |
| A full queue | Keep each further command's place and kind, and what that kind has in common | Chosen. It replaces FTP's own count, and takes at most 8 bytes a command. |

**Wrong guesses.**
- Not every stray reply is owed. A 408, or POP3's farewell, moved a page's 200 or the reply to USER back to the guess before.
- A stray reply after a missed reply seemed harmless. It was the only sign of a client that pipelined, and two guesses got in.
- Only Redis doubted a direction that it took up midway. HTTP on an odd port let three guesses in when its first request was missed.
- Real nginx, asked by HEAD, lost half of all successes and let guesses in: a response whose request was missed seemed to have a body.

What is left are [two limits](../docs/limits.md#traffic).

## Redis behind another request
Real Redis 8.8 got four batches of 25 guesses, each behind one other request. It refused them all by silence.

| Option | Found behind an array | Behind a plain line |
|---|---|---|
| Probe for AUTH, HELLO, PING, SELECT and CLIENT | 0 | 0 |
| Also for a login within a probe's 64 bytes, and read any stream that starts with a longer segment of arrays | 100 | 0 |
| Also read port 6379 whole | 100 | 100 |

The last was chosen, though that port's values then go into the journal. On other ports a plain line looks like any text, so only shipping all text would find it.

**Tried: ship all text,** at ingress only. The journal of real flows grew from 25.5 to 26.1 bytes a frame, and the generator's not at all. Encoding took 13% to 65% longer, in single runs on a busy machine.
It was dropped since it cures nothing: a plain line may hold any bytes, so a guesser would begin it with one that is no text. That leaves [doubting everything](false-starts.md#forged-starts), which takes 3.5 times the journal.

## Real servers
Each ran on the loopback interface, and `seine detect` read the capture.

| Server | Sent | Found |
|---|---|---|
| Redis 8.8.0, which answers a batch of 25 with one reply | 100 guesses; the same behind PINGs; 99 and the right one | 100 refusals; 100; 99 and a login |
| Redis 7.0.15, which answers each | the same | the same |
| Dovecot 2.3.19 and Cyrus 3.6.1 by POP3 and IMAP, and Courier 1.0.16 by POP3, all asking for TLS | a login each | no refusal |
| nginx 1.22, asked by HEAD with 0, 1 or 3 requests ahead | 12 guesses among pages, and the right one; 224 captures that each lack a segment or the start | the right login in all, where 0.5.0 finds it in 79, none in 89 and false ones in 56 |
| Dovecot 2.3.19 under TLS | guesses with four other commands after each; a typo and a login | a short session; a long one |
| Kamailio 5.6.3, answering to the port in Via | 30 guesses and the right one | `password_guessing` and `guess_succeeded` |

Dovecot 2.4 and Courier's IMAP were tried only by their wording.

## SIP across ports
Rewriting a request's port to the one in its Via would pair it within one flow, but breaks servers that force `rport`, and lets a sender choose the port in an alert.
So flows share notes of 16 bytes in the pair's history: one for each challenge, and one for each request with credentials. That also judges a guesser who answers each
challenge from a new port, which was only put off before.
