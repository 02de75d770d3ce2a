# Forged segments full of logins filled the memory
**Found by** the check of odd input (`overload/forged-segments-of-logins-*`).

**How it showed.** 20,000 forged segments a second, each with 90 logins of FTP, filled a node of 2 GiB in 8 s. Other hosts' pairs were refused, and 19 of 52 scanners were missed.

**Cause.** On a protocol's own port, commands waited for their replies as long as their flow lived. Each segment left 12 KB for 5 minutes, where admission reckons with 850 bytes and the payload.

**Fix.** A real server acknowledges at once, even if it delays its verdict. So readers that hold over 2 KiB for a server which has sent no packet at all are dropped after 1 s. What lasts is then within the estimate.

To charge each line of a payload at ingress was rejected. It would overcharge honest mail on a tap that sees one direction, and miss a flow's later segments. To pack larger connections would have missed those too, since each unpacks it.

**Cost.** Such a flood still holds eight times its bytes for a second. One that forges the server's packets too is an established connection, and is charged as before.

**Tests.** The script, and `logins_do_not_wait_long_for_a_server_that_says_nothing_at_all`.
