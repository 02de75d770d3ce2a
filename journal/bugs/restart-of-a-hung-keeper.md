# `seine restart` waits for the hung keeper that it is to restart
- **Found by** the check of the operator's tools, with a frozen keeper. Nothing is lost. 0.4.0 has it.
- **Cause.** The command waits until every keeper is ready, the named one too.
- **Fix.** If that keeper is silent it waits for the others only, and then kills a keeper that does not stop.
- **Test.** `keepers/restart-of-a-hung-keeper-waits-for-that-keeper.py`.
