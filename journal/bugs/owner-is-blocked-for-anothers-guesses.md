# A break-in blamed and dated its client by others' guesses
**Found by** a tester's pilot of 0.7.0, in two ways. After a stranger's guesses at ten accounts, their ten owners logged in and were blocked. And an attacker's incident began 280 s before its first packet, when somebody else had guessed that name at another server. 0.6.0 had both.

**Cause.** `guess_succeeded` counts an account's guesses from anywhere, as it should. But its proof and its `first_seen` were the account's too, and incidents read both as the client's.

**Fix.** `first_seen` is the client's own first guess, or else the login. The new evidence `blockable` is true only if the client has made a threshold's worth of guesses itself, and half of that is proved. So neither an owner's typos nor guesses that are forged in its name count. The block list passes over an alert with `blockable` false.
Setting `spoofable` would have been shorter. But the login is proved, and its victim's incident must say so.

**Cost.** The bot of a distributed attack that gets in is not blocked by this rule. Two more scores for each refused login.

**Tests.** `a_break_in_blocks_and_dates_…`, `a_proved_client_is_not_blocked_…`, `verdicts/guesser-has-*` and `verdicts/incident-begins-*`.
