# Reading logins as real servers do

## The problem
The readers followed the RFCs, and servers accept more. A space before AUTH, or a line of CR CR LF, hid every guess in a
connection. Five protocols that are often guessed at had no reader, and nothing looked at RDP or at logins in TLS. Rules
also needed to know whether two tries had the same password, though no state may hold one.

## What the servers accept
We sent 127 odd exchanges to vsftpd 3.0, Postfix 3.7, Dovecot 2.3 and Redis 7.0 on loopback. These changed the design:

| server | what it does | what follows |
|---|---|---|
| Postfix | takes 1,500 spaces before AUTH, and VT, FF or CR between words | Holding a line's first 1,024 bytes cannot work, so arguments are streamed. |
| Postfix | judges an AUTH that is pipelined behind a refused DATA | Lines after DATA are commands until the 354 comes. |
| vsftpd | never answers an empty line | An empty line takes only a 500, and a 331 puts the order right. |
| Dovecot | answers `AUTH  PLAIN x`, with two spaces, with `+OK` and its mechanisms | A lenient reader would see a login. That `+OK` is none. |
| Postfix, Dovecot | refuse an unknown mechanism with the code of a wrong password | The reply's words count too. |
| Redis | takes `"\x41UTH"` for AUTH | No reader will match every server's parser. |

The last row gave the general answer. Where a refusal names itself (SMB, MySQL, PostgreSQL, Redis, and IMAP's
`[AUTHENTICATIONFAILED]`), it counts alone, and the request only adds the user. A client cannot forge the server's side.

A digest must cover all that could be the password. The Base64 decoder of 0.1.0 stopped at a foreign byte. With a server that
passes over one, all of a guesser's passwords would have had one digest, and looked like one stale password.

## Ports or depth
A registered port is shipped whole, which for SMB and the databases would put every file and row in the journal. So they
have no port. Their probes know only the messages of a login, and ask for 2 to 12 KB from there; each further one renews that.

Probes run on every segment, behind a filter on its first two bytes. MySQL's began with two free bytes, and so passed every
TLS record. On the default mix (655,652 packets; ingress and shard under callgrind), narrowing it and testing a datagram's
first three bytes for SIP took the instructions from 559M to 450M, with a trial of inlined probes that we did not keep. All
TCP probes together are then 5% of them. `dns_answered` ships two bytes of flags and no name: 6.43 to 6.44 B a packet.

## SIP
Counting each 401 to a request with credentials would accuse phones, which open a registration with their last nonce.
Counting only 403 would miss Kamailio, which challenges again. So a challenge counts if the nonce was fresh, or was turned
down before. A guesser that fetches each nonce on one port and uses it once from another still passes, against a server
that never says 403: in its own flow it looks like such a phone.

## Logins in TLS
| option | result |
|---|---|
| bytes of the whole connection | not built: certificates and tickets are 1.3 to 2 KB in the recordings, and vary by more than a login's 300 B |
| turns after the handshake | not built: a refused AUTH LOGIN has as many as a POP3 poll (4 or 5), and more tries make more |
| replies of different lengths, and their bytes | chosen: all recorded scenes are right |

The recordings of a refusal have at most 3 different replies, and those of a mail login at least 5 or over 900 bytes. We had to
count the reply to the handshake's last flight, since after STARTTLS in TLS 1.3 the first command travels with it. One scene
that we dropped was wrong: Postfix's replies for a message of two bytes had only 4 lengths, so that session was short. A
database's login and one query are as short as a refusal, but there the client has the last word. LDAPS has no such sign.

## Checks
126 scenes between curl, Python's libraries, swaks, smbclient, Impacket, the MariaDB, PostgreSQL and Redis clients, sipsak,
FreeRDP and Hydra, and vsftpd, Postfix, Dovecot, telnetd, Samba, MariaDB, PostgreSQL, Redis, Kamailio and FreeRDP's shadow
server. The answer of each follows from the password that its client was given. The limits for sessions were checked on
these same scenes, and none is held out. They are in the tests, where they are also split, thinned, saved, moved to another
port and damaged. No Windows server was at hand, for SMB or for RDP.

## How commands and replies are read
- Replies answer commands in order (IMAP: by tag). A 1xx reply, a greeting, and a reply with no
  command waiting answer nothing. POP3's first `+OK` is its greeting only if the SYN-ACK was seen.
- Commands are read as the most lenient servers read them: after any white space, with any white
  space between the words, and with any number of carriage returns at the end.
- Bodies, chunks, mail messages, POP3 listings and IMAP literals are skipped, whatever they hold.
  Responses to HEAD, 204, 304 and a successful CONNECT have no body.
- A flow remembers up to 4,096 logins that await a reply, in at most 1.3 MB. The limit is 2,048 for FTP and POP3,
  1,024 for IMAP and Redis, 256 for SIP and 64 for SMB. Beyond it, FTP, SMTP and POP3 give later logins
  no verdict, Redis gives them no user, and the others drop the oldest.

A gap wholly inside a body, chunk or literal of known length is skipped. Any other gap drops all
unanswered commands, and reading resumes at the next line that starts a known command or a reply.
The last USER stays. DNS over TCP stops in the gap's direction. TLS stops, and so does SSH unless
the gap is inside a record of its handshake.

HTTP requests are read as the most lenient of nginx, Apache and BusyBox reads them. Any line between two
messages starts a request, whatever its method. Lines may end in a bare line feed, headers may be
folded, and blanks or zeros of any length may pad a method, a header, a length or a chunk's size.
Credentials with a control character in them count as a try, though perhaps without a user. Nothing
after a `101 Switching Protocols` is HTTP.
