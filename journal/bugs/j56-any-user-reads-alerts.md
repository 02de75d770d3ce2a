# J56: every local user could read all alerts over HTTP
**Found by** reading the manual, and shown by the check of recorded faults: the user `nobody` read the whole log.

**Cause.** Loopback was taken for a boundary between users.

**Fix.** Without tokens, the server looks the caller's socket up in the kernel's table, once a connection, and serves its own user and root. Those two can read its credential anyway. Metrics and health checks
stay open. A socket that has been closed is listed as root's, so only one with an inode counts.

A token file that is made by default was the other choice. It would have broken the node's own user's `curl`, and the address that `seine up` prints.

**Cost.** A program that reads the API as another user needs a token, or a `seine console` of its own. The first private request of a connection reads `/proc/self/net/tcp`, on another thread. That took about 25 ms on a busy machine with 125 GB.
The kernel can look up one socket at once, but only with a module that not every machine has.

**Tests.** `without_tokens_another_user_gets_only_metrics_and_health`, `a_socket_has_a_user_only_while_it_is_open` and `access/http-gives-*`.
