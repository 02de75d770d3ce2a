# Plans for repeated numbers took a node past `--memory`
**Found by** the check of the core of 0.7.0.

**How it showed.** DHCP requests whose ids repeat took a worker node to 330 of 256 MiB, with 2 MiB of state.

**Cause.** Each thread could write plans for 32,768 handlers, each with a page of machine code, and a sender chooses the numbers in a form.

**Fix.** All threads' plans for forms share 16 MiB, by an estimate that includes their machine code. Later forms run the plan of their case.

That is a bound, and no charge: the ledger still does not see these bytes.

**Cost.** A sender can use the allowance up sooner, which costs the store some speed until the rules change. That was not measured.

**Tests.** `overload/plans-for-repeated-numbers-pass-the-memory-limit.py`.
