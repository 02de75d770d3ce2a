# `seine restart` moved the API, the console and the metrics
- **Found by** the check of clients, in 6 of 6 runs after some traffic. 0.4.0 has it, and it is a likely cause of K53.
- **Cause.** A node gave up the lock that says that it runs, and held its HTTP port until the kernel had freed its memory. The successor started in between, and took another port.
- **Fix.** The lock lasts until the process's files are closed.
- **Test.** `commands/restart-moves-the-api-to-another-port.py`, which fails without the fix.
