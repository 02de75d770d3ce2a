# Sending alerts to receivers that do not acknowledge
**Problem.** 0.5.0's `forward --to syslog://…` wrote a local file of that name. A real target must lose no alert through a kill or the receiver's outage, and neither syslog nor
a pipe says what it has taken. A successful `write` only means that the kernel has the bytes.

**Design.** One loop reads the log from a saved position, and moves that only past what a sink has confirmed. What is unconfirmed waits in memory, 64 MiB at most.

| How syslog could confirm | Why not, or why |
|---|---|
| UDP, or a `write` that succeeded | A stopped receiver's kernel takes the bytes, and they die with it. The test with a stopped rsyslog shows this. |
| TCP's acknowledgement and a wait | The same: the kernel acknowledges, however long the receiver stands still. |
| RELP | It has real acknowledgements, but few receivers speak it. |
| End the connection after each batch | An orderly end proves that all was read, since unread bytes cause a reset. But it costs a TLS handshake for each alert. |
| **End it 10 s after its first alert** | The same proof. The price is that those 10 s can repeat. |

A proxy with no server also closes in good order, so the close [must answer the end](bugs/syslog-that-hangs-up-early-confirms-lost-alerts.md).

A pipe confirms by becoming empty. HTTP follows no redirect, since clients turn a redirected POST into a GET, whose 200 would confirm nothing.
