# DS-Lite homes with low ports shared one count
**Found by** a check in which 30 homes each sent one SYN from port 2000 to 8080.

**Cause.** The lower port passed for the server's, so the private address was no home.

**Fix.** Where neither port is ephemeral, only one below 1024 makes a private host a server.

**Test.** `a_homes_port_may_be_lower_than_its_servers`.
