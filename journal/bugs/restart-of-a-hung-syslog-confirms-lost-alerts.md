Replaced by [a close that must be prompt](../syslog-confirms-only-by-a-prompt-close.md).

# The restart of a frozen syslog server behind a proxy confirmed lost alerts

**Found by** the check of connectors, with rsyslog and HAProxy.

**How it showed.** The server was killed while the forwarder awaited its second close. The position passed all alerts, and rsyslog had none.

**Cause.** A late close was believed if the connection had outlived the proxy's timer, and an empty one was then answered. The new server answered it.

**Fix.** That must happen twice in a row, which a slow reader does and a restart does not. Four empty connections must be answered, since a proxy may take turns among servers.

**Failed attempt.** A peer that was seen to read was still believed at once, and a slow rsyslog's restart lost 1,100 of 6,006 alerts (`nor_does_a_slow_one_…`). The price of mending that: a slow reader gets its first backlog twice.

**What no sender can tell.** A reader behind a proxy that always closes late, and is killed while it reads its last buffers, looks like one that has finished.

**Tests.** `a_frozen_server_that_is_replaced_…` and `nor_does_one_that_gets_every_other_connection`.
