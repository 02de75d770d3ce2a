# With `--mirror-port`, fragmented frames were lost
**Found by** the check of clients and connectors: Jmirror to port 9999 gave none of 40 TLS names, and to its usual port all.

**Cause.** `Datagram::is_tunnel` decoded with no zones, and so with no mirror port. Thinning asks in the same way, but never gets a tunnel's first fragment.

**Fix.** It takes the source's zones.

**Test.** `fragments_to_a_given_mirror_port_are_opened`.
