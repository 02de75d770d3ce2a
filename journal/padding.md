# Padding within the IP length
**Problem.** Some devices count Ethernet's padding into the IP length, so a bare ACK carries two or six zeros with a right checksum ([nDPI 1946](https://github.com/ntop/nDPI/issues/1946)).
They were read as the stream's sound first bytes. The real bytes then disagreed: 30 pages of browsing put a client on the block list as a proved `tcp_overlap`, and a listed TLS name was missed.
The same happens to a SYN with one option, a FIN, and a keystroke, in either direction.

**What makes it hard.** Real data can be the same frame: PostgreSQL, SMB and SSH begin with zeros, and VNC lets a client in with four. And when a later segment covers the zeros, the receiver's
acknowledgement is the same whichever it took. So any excuse is one that an attacker can claim, by sending real zeros and then junk over them.

| Option | Verdict |
|---|---|
| Strip the zeros in the decoder, as nDPI's heuristic does | On paper: real zeros become a hole, and then a gap that hides the login. |
| Hold them as a segment in doubt | On paper: doubt covers only dialogues, so not a TLS hello, and its timer would read the zeros of a client that idles. |
| Run both readings | On paper: each turn forks again, and to keep one spare lets an attacker spend it early. |
| Excuse only at the start of a turn, by acknowledgements | On paper: a client that withholds an acknowledgement puts a turn anywhere, and Telnet's password has no turns. |
| **Keep them aside until numbers bear them out, and ask the readers whether a server could use them** | Built. |

Text protocols have no use for zeros. Seven binary readers say in one line whether they are inside a message, and the probes say whether one to three zeros begin one.
There the zeros stay a first copy, and the conflict is raised as before.

## What the tests found
`padding::` pads every recorded dialogue to five sizes, at one tap and two. It also sends the client's first runs of zeros apart and covers them with junk, in 1,702 cases.

| Wrong guess | What it showed |
|---|---|
| SMB is between messages if it has seen nothing since the last | NetBIOS's request leaves bytes there: 3 to 8 false conflicts on port 139. |
| A stream that some probe still doubts is inside a message | VNC's version passes for the tag of an IMAP command. |
| Only the port's own readers can claim a start | Port 5432 has the reader of direct TLS, so junk over a startup's zeros hid the user, in 20 cases. |
| The probe of DNS turns down a length of 0 | It did not, so two zeros won over a query. |
| The conflict will be raised by the comparison of copies | None are compared before a protocol shows, so such junk is named at once. |

## Two remainders, ended later
**A short start.** Two zeros and up to two more bytes may be the start of SMB, and one letter and a zero that of MySQL, so the zeros won over a first segment of that size, and over every keystroke before a protocol showed.
Now the other bytes are read, and the stream with the zeros is kept as a *rival*, which is probed as it grows. It is a conflict only if a probe comes to know it.
**Wrong guess:** that one rival of eight bytes would do. Each padded keystroke needs its own, and MySQL's probe wants over 30 bytes. The test cuts the first segment of every recorded dialogue, and pads it.
Zeros inside a binary message that is sent a byte at a time still stand, since its server could use them at any place.

**A line behind another command.** A client could acknowledge an earlier command's reply, so that its line over zeros seemed answered, and the reader stayed one command ahead. The reader knows whether a command still waits.
If one does as the client goes on, the pairing is now in doubt, which names nobody.

**Cost.** One comparison of the length for each segment that is read. VNC's success is dated by the next segment, which acknowledges it.

## A bare ACK amid a message
Zeros inside any binary message stood as a first copy, so a client that sent a padded ACK between two segments of a key exchange or a bind was named. That was worse than 0.6.0, which did not name SSH's.

| Option | Verdict |
|---|---|
| A rival reader that takes the zeros, and a conflict if its verdicts differ | On paper: an attacker mixes real and false zeros, so each place forks again. |
| Drop the zeros, and name a verdict that finds no login | On paper: junk over a zero can change the user and leave the pairing whole. |
| **The zeros stand only where they would steer the reader, and a server could take them** | Built. Each reader answers from its state, with no trial. |

Content reads alike with either, and no tag, type or whole length is 0. The test cuts each segment at each place, with 2 and 6 zeros.

| Dialogue | Cuts | Still a conflict |
|---|---|---|
| SSH | 2,129 | 9, all within 5 bytes of a record's length |
| LDAP: two passwords, a ticket and a search | About 500 | 1, and 6 with Windows' long lengths |

A run over all recorded dialogues left such places in the lengths and the name of a TLS hello, the first 40 bytes of MySQL's login, PostgreSQL's startup, a DNS question, and SMB's Session Setup up to NTLM's user.
A client that hides its user sends the same frames there. An honest one must have a segment end at just that place, with a bare ACK after it, ten times in five minutes.
