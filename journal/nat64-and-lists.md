# Lists behind NAT64

## The problem
On the IPv6 side of a network with 464XLAT, every IPv4 host shows under a translator's prefix. No IPv4 entry of a feed ever matched there.

## Options
Only the last was built.

| Option | Result |
|---|---|
| Translate addresses in the decoder | Alerts would show addresses that no packet has, and stored flows would move to other shards. |
| Store each entry under each prefix too | A list would take over four times the bytes for each prefix, and its hash would depend on a setting. |
| Search the last 32 bits of any IPv6 address | A feed that covers one IPv4 address in 1,000 would name one random IPv6 server in 1,000. |
| Learn the prefix from answers for `ipv4only.arpa` | Anybody can forge one, and it is in another shard. |
| Search again with the IPv4 host, under known prefixes | **Chosen.** The reserved ones need no setting, and the operator's is the network `nat64`. |

Under `64:ff9b:1::/48` the prefix may have four lengths, and the zeros after the host tell which. Long constants, which a cluster turns into lists, are not translated, or it would differ from `seine detect`.
