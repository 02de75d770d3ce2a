# Two accounts at one receiver shared a position

**Found by** the check of readers and connectors.

**How it showed.** The second got none of 20 alerts, and exited with 0.

**Cause.** The folder's name left out the user with the password.

**Fix.** It has the user, and the path of `--authorization`. The first account to start takes over an earlier release's folder, and others begin anew.

**Test.** `target::each_account_has_a_folder_and_the_first_takes_over_an_earlier_releases`.
