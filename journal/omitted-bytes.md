# No omitted byte is guessed at
**Its last section is replaced** by [the fix of false blocks](bugs/omitted-bytes-blocked-honest-clients.md), and uploads [are now searched](bugs/a-login-hid-behind-a-records-header.md).

**Problem.** [Thinning with no memory](thinning-with-no-memory.md) let clients hide logins that 0.6.0 found, some with no anomaly. Each hole had its own patch: a stray response here, a dropped try there.
The reference thins too, so only whole payloads could show what was lost, and those tests had been eased.

| Option | Outcome |
|---|---|
| Search bulk too | Not built. It reads every byte of every download, and "PASS x" is too short to find in noise. |
| Ship every segment's numbers | Not built. It costs about 1.3 bytes a packet, and takes bulk off the workers' quiet path. |
| Ship a count of the omitted line ends | Not built. A reader in content needs their places too. |
| Any needed byte is an anomaly | Not built. Honest SMB, LDAP and pipelined mail need omitted bytes all the time, but only after their logins. |
| **A reader that needs one is blind, and a login at stake then or later is an anomaly** | Chosen. [The specification](../crates/protocols/README.md#omitted-bytes) has the cases. |

It rests on three things.
- Thinning keeps each sign of a login wherever it lies in a segment, as leniently as the reader takes it. LDAP's and SMB's were missing, and so were Telnet's commands inside a verb.
- Readers can tell exactly what was omitted. Before, a run of under 32 bytes was read as data, and so were two bytes at each end of any run. A hello's record header was read from those.
- Bulk becomes an omitted span by the acknowledgements around it. Before, the last hole of a connection was never read at all, which is what a request that closes used.

## Sessions on ports of TLS
Short records now keep their numbers: all of a client's that are not full, and a server's under 256 bytes. A segment whose record goes on ends no turn, and stays bulk. One end's turns give the other's by what they acknowledge.
A flow with no dialogue drops them before it opens a connection.

The first build left both hellos as bulk, and took the ends to speak in turns. MySQL's client speaks twice in a row, and PostgreSQL's `S` is known only by the hello after it.
So the server's hello is shipped. The client's would cost 1.3 bytes a packet.

## The property test
`omissions.rs` pads and cuts dialogues of FTP, POP3, IMAP, SMTP, Redis, HTTP, LDAP, SMB and hellos on five pairs of ports. Its oracle has whole payloads and no bulk.

| Build | Cases with a lost verdict and no anomaly | What it had found |
|---|---|---|
| The first | 110 of 20,000 | |
| Exact bounds of filler; IMAP's indented tags | 69 of 60,000 | A gap dropped a success that was held. |
| Held successes are at stake; Redis | 30 of 60,000 | A stream that starts anew skipped bulk with no hole. |
| That, and starts that are undecided | 3 of 60,000 | NTLM's signature across an edge |
| The last | 4 of 100,000 | Not traced but one: a client that is not yet proven, with bulk both ways |

In the last three rows the oracle may know less than the thinned run, since an omission can spare a reader its depth. With junk and forged segments, 3 of 20,000 flows still lose a verdict or a user in silence.
In 20,000 with only cut copies, one lost an AUTH that followed a chunk and whose mechanism the segment cut, which is mended. Two raised an anomaly and kept their verdicts. The others are not traced, and are a known issue.

Three of those four were one fault. SMB's refusals count without their requests, and a request beyond the reader's depth left nothing at stake when the reply lay in bulk. A reader of SMB or LDAP that has left the client's direction now
takes any bulk of the server's for a stake. The fourth, 77479, is a client of Redis on port 22 that sends junk in the form of records, and then a login behind 300 blanks.

Of 60,000 flows with junk and forged segments, 10 lost a verdict or a user in silence, and 6 still do. All have a port of TLS. The other four had two causes, and no omitted byte:

- A close made gaps of all holes, also of that before some junk far beyond it. A forged FIN so hid the rest of an SSH session on port 443. It now leaves alone a direction that has shown bytes beyond it.
- A client on port 443 acknowledged a greeting that a slower tap had yet to bring, which was passed as bulk. The server's bytes are now passed so only in a dialogue, whose segments have waited.

Left are 21124 and 49057, where the last verdicts are in bulk and only the client closes, and 27922, 32887, 46516 and 55777, which are not traced.

**Wrong guess: that an anomaly could wait for any reader to hear the server.** POP3 takes up SMTP's AUTH and waits for ever, so 411 of 1,500 honest sessions raised one.
A reader of lines that knows only one direction now counts for nothing beside one that knows both.

Of the 1,298 logins, sessions, names and anomalies that 0.6.0 finds in 1,162 public captures of nDPI and Zeek, all stay but those of one capture with padded ACKs, and no `omitted` comes.
The first build raised two on Apple's screen sharing, whose server sends a long key in VNC's handshake.

## Bytes
`seine bench` on `seed=5,rate=1M,seconds=20,taps=4,cut,carrier`, paced. Short records and the server's hello took it from 17.6 to 17.9 bytes a packet, with bulk for segments whose payload was not captured.
The table of tuples had 16,384 slots for some 25,000 flows of a batch, so many repeats were spelled out again. [The next steps](one-scan-of-a-segment.md#bytes) have their figures.

## A guesser's hidden success
After 30 guesses and a success behind a record's header, 0.6.0 raised `guess_succeeded`, and this design only an anomaly. To read that login would mean searching every upload to a port of TLS, and every download, since the client may take 443 as its own port.
So the rule now takes an `omitted` anomaly for a success that it cannot see, if the same client has 10 guesses at that server. The hidden try may have failed, and the alert says "may have". It cannot know the account, so guesses from other addresses do not count.
