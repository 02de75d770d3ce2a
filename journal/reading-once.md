# Reading a stream once, at a bounded price

This replaces the design in `segments-in-doubt.md`, and narrows that of `thinning-by-direction.md`.

## The problem
A doubtful segment cloned a flow's whole state, up to five times, and so did each copy of a segment that
might overflow a hole. Memory was recounted twice for every packet. A source shipped whole any direction
whose start it had missed, and one fragment made it ship all that two addresses sent. And a reply that
was stamped before its command found no command.

| crafted traffic | 0.2.0 | now |
|---|---|---|
| copies of a segment, while 32,000 pieces wait | 225 µs a packet | 1.9 µs |
| one-byte segments, while 4,096 logins wait | 43 µs a packet | 0.9 µs |
| a flow of 21 KB with 4,096 logins | 11.7 MiB | 0.5 MiB after one reading, and less since the name is queued once |
| forged ACKs with 1,400 random bytes | 1,431 journal bytes a packet | 48, or 15 on port 443 |

These are single runs of an optimised dev build on a busy machine.

## Copies that disagree
Only the last was built.

| option | fault |
|---|---|
| First copy wins, and conflicts raise an alert | Junk with a TTL of 1 would again hide every login, and leave only the alert. |
| One snapshot, taken only while the state is small | The attacker makes it large first. |
| Compare all bytes of overlaps, as Suricata does | Thinning has removed them, and shipping every request whole multiplies HTTP's journal bytes. |
| Hold a doubtful segment until the server speaks, and compare copies by their sums | Chosen. |

Holding was turned down before because events move in time and the client can wait out the timer. But
every verdict on a login comes from the server, so holding only in protocols with logins moves none. And
a client that waits now raises `overlap_conflict`.

The sum is the one that the checksum needs anyway, and costs two journal bytes for each shipped segment.
A client can match it, or cut its junk differently. That junk was believed before too.

Two things were given up. A server's corrupt copy now wins, since holding it would delay verdicts. And
short-lived real bytes followed by sound junk give the alert instead of the login. Urgent bytes are
settled by protocol.

## The order of two directions
The same holding orders them: a segment waits while it acknowledges bytes that the other direction has
not *shown*. Waiting until they are *read* would have held replies behind every hole, and changed what
lossy traffic yields. Bare ACKs carry no numbers in the journal, so only data takes part.

On a minute of generated traffic with one of two taps shifted by 2 to 200 ms, 0.2.0 lost 332 to 479 of
1,324 subjects. The first version of holding lost up to 132: the server released all doubtful segments at
once, also those that came after its own. Now none is lost.

With skew in the thinning test, a SYN that came after the server's first data turned out to be ignored,
because the session had already been dropped. Segments long past also began to matter, although ingress
does not ship them, so they are now ignored.

## Directions with no start in view
A new source cannot tell a forged segment from the middle of a flow that is read off its ports.

| option | fault |
|---|---|
| Narrow all readers off their ports to what one packet shows | Loses split headers and hellos for every tap, and gives every attacker the hole. |
| A budget of bytes for doubt | A flood would decide what other flows yield. |
| Ship nothing without a start | SSH off its port is lost whenever its packets take two taps. |
| Ship text, but not noise | A flood of text or zeros costs as before. |
| At most 48 bytes, and full doubt only for one idle time after a restart | Chosen. |

So restarts stay exact. The reference is narrowed in one place: a start that comes after ingress may have
forgotten its SYN. What is no longer exact is a long, unknown segment of a direction that changes taps
off its ports, because the reference cannot know the taps. A flood costs its full size during the
five minutes of doubt. Every live capture starts with those, and [a source's first](one-busy-interface.md#doubt-at-a-live-start) ends them early.

A source now reassembles fragments for itself, so that they teach it what whole segments would.

## The search
`testing/cost` climbs from real conversations to the traffic with the highest count for each byte. It
counts branches through the compiler's coverage hooks, since virtual machines lack hardware counters.

| it found, for each byte on the wire | cause | cure |
|---|---|---|
| 87 to 106 bytes of heap in POP3 and SMTP, and 7.5 of checkpoint | each line after AUTH held the credentials | four responses at most |
| 41 bytes in FTP | each empty line waited by itself | a count |
| 320 branches | blank padding attaches every text protocol | none: it is linear |

It missed that each IMAP reply could search 1,024 tags (920 µs a packet, now under 80), which reading the
code found. That takes two bursts, and plain empty lines hid it as a higher summit. Starting climbs from
pairs of bursts was not enough. So the search also climbs on *rework*: what a last burst costs only because
those before it were long. With the IMAP fault put back, three seeds gave 107 to 190, against at most 39
for any reader without it. The dearest packets left are 1,460 empty lines, at 50 to 110 µs.

## A direction that stays silent
A direction that was waited for in vain is not waited for again until it has sent data.
