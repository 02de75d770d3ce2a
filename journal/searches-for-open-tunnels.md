Replaced by [Wrapped tries](wrapped-tries.md).

# Searches for open tunnels

## The problem
ZMap's probe for IP in IP wraps a datagram from the target to the scanner. Seine reads only the innermost packet, so it missed a sweep of 1,000 hosts. With the scanner in a feed it named
every target, though none had sent anything.

## Options
Only the last was built.

| Option | Result |
|---|---|
| Give each tunnel's outer pair a flow too | A frame is one record in one shard. A second record needs a memory at the source, or doubles the journal. |
| Ship the route of every tunnelled packet, and add it to `contact_missed` | Two more addresses for each datagram of a mobile core, and a route keeps only a /64. |
| Count the receivers of each tunnel's sender | A balancer has hundreds, and they answer past the tunnel. |
| Leave a packet wrapped if it would turn round at its receiver | **Chosen.** It is a function of one frame, and costs two comparisons. |

## What it must leave alone
A host that mirrors its own traffic is both the tunnel's sender and the inner receiver, and its collector may be the inner sender, as when somebody tests a sensor from it. So mirrors' own
encapsulations are always opened, and so is TCP in a frame. GRE's keep-alives turn round by design, and stay as they were.

The first version also hid a DNS query in one of Zeek's test captures, which nests two tunnels between 127.0.0.1 and itself. A packet whose source is the tunnel's own sender is now no probe.

The wrapped packet is marked, and has a rule of its own. A sweep of any unanswered GRE would name a PPTP server that is seen one way.

## What it does not find
A probe whose inner addresses are unrelated to its outer ones, as one of 4in6 mostly is, is a forged packet like any other: its inner source can be named, with `spoofable` set. And a host that mirrors
itself in plain IP in IP or GRE now loses the datagrams that it receives. None of the 44 public captures has a probe, and none changed its alerts.

## Cost
The rare half of the test was first a cold function that took both packets by reference. The best run in GTP-U then took 54 ns a packet more than fa3be70e's, and 19 ns more once it was inlined.
Those include the other changes, and are [within the noise](honest-misses.md#cost).
