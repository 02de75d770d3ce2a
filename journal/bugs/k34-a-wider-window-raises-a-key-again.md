# K34: a wider window raised a key again
**Found by** the check of rules. `verdicts/wider-window-raises-alert-again.py`: the reference printed a key twice, and a rule on alerts counted both.

**Cause.** A raised key was remembered for its window or an hour, though a later, wider window can have the same start.

**Fix.** A key is held for the greatest common divisor of its start and 420 days, up to 30 days. That covers every window that divides 420 days.

**Left.** Every start is that of some window, so only holding every key for good is exact, and a flood of alerts would then fill the memory for good.
A change to a width such as 11h can still repeat a key in the reference and in rules on alerts. The log drops it.
`known_issue_an_odd_wider_window_raises_a_key_again` shows it.

**Cost.** By calculation, the keys of a 60 s rule are held for about two hours on average, up from one.

**Test.** `a_wider_window_with_the_same_start_raises_no_key_again`.
