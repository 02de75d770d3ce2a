# K32: an application that tries several forms of each name was named
**Found by** the check of field use: `password_guessing` and `password_spraying`, though all 60 people got in.

**Cause.** Refusals on other accounts were excused once in a window for each server.

**Fix.** A login takes back up to three refusals of its own password by that pair in the last 10 s, in every rule that weighs a client, a subnet or a service.

**Cost.** A sprayer could give each password to an account of his own. So an account earns this once in five minutes, which buys three guesses.
Four refusals are a run, and equal a spray that gets in: five or more forms are still named.

**Tests.** `a_program_may_try_each_password_under_four_forms_of_the_name` and `a_sprayer_gains_little_by_giving_each_password_to_an_account_of_its_own` in `crates/rules/tests/guessing.rs`.
