# Junk, urgent bytes and lenient servers

## The problem
The first copy of a byte won. A client could send a harmless copy with a wrong checksum or a TTL of 1, and
then the guess. An urgent byte in the middle of `Authorization` hid it too, and so did two spaces after `GET`.

## Options for copies that disagree
Only the last was built.

| option | fault |
|---|---|
| Drop segments with wrong checksums | Captures with offloading would be unread. |
| Let the copy with the higher TTL win | The client sends the real bytes first with a lower TTL, and then junk, which the server ignores as old. |
| Hold a doubtful segment until it is acknowledged | Events move in time, one-way taps need a timer, and the client waits the timer out. |
| Read every disagreeing copy | Needs a snapshot before every segment, and bytes that thinning has removed. |
| Copy the flow's state at a doubtful segment, and read on both ways | Chosen. |

A TTL is doubtful below 32, not below the SYN's: a flow has no room for that before it has a session, and
junk has to expire between the tap and the server. Sound traffic therefore makes no copies, and offloaded
traffic makes one in each flow, until the first acknowledgement. Ordering TTL before checksum, or after it,
each lost to one kind of junk, so a copy is taken if it is better in any way.

Urgent bytes are ambiguous in the same manner, since nginx skips them and some servers read them in line.

Junk far ahead needed no flaw at all: after 5 s its hole became a gap, and the real bytes were old. The
state before the gap is now kept until the server acknowledges past the gap, or inside it. A hole that is
merely filled late stays a gap, as before.

Junk with an old timestamp or an MD5 option is still believed.

## HTTP against real servers
A script sent 32 spellings of a request, whole and finely split, to nginx 1.22, Apache 2.4 (strict and
`Unsafe`), BusyBox and lighttpd on loopback. A case counted if the server told the right password from a
wrong one: 136 did, and only 2 of them on lighttpd, probably because the script waited just 60 ms for a reply.

| reader | cases counted wrongly |
|---|---|
| first rewrite | 16: a method with punctuation (Apache, BusyBox), and on BusyBox no blank after `Basic`, control characters in the value, and CR CR LF as the empty line |
| now | 0; in 6, with control characters, the failure has no user |

The rewrite holds one word of a line and no more, so there is no length beyond which padding wins. Apache's
`stale=true` came only for the right password on an old nonce, so it is no failure. A cluster gave the same
514 events as `detect` on that capture.

## Two rules in full
Junk that lies far ahead becomes a gap, after which the real bytes would look old. If they come and the
server acknowledges them, Seine goes back to them.

`overlap_conflict` is raised when a client's segment overlaps its last one, and either has the same bounds and another sum, or has
other bounds and differs in having a short TTL or a wrong checksum.
