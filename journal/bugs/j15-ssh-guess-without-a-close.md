# J15: an SSH try that is held back was lost without a close
**Found by** the check of known issues. `testing/bugs/logins/ssh-guess-without-a-close-is-lost.py` shows it.

**Cause.** The refusal could be a prompt, so the reader waits for the next exchange or the close. A flow that falls silent is forgotten, and its reader is not told.

**Fix.** A reply that leaves a try held back sets a timer for `flow.tcp_idle`. If the server has sent no data since, the readers are ended as at a FIN. The reader cannot speak
at once, or 20 parallel connections that are all at their prompts would be a guesser.

**Cost.** Such a failure comes 300 s late. Most SSH logins hold a few timers for that long.

**Test.** `an_ssh_try_that_is_held_back_is_settled_once_the_server_stays_silent` in `crates/flow/tests/flows/readers.rs`.

**Left.** A session under TLS that is never closed is still not judged, since an idle client that has logged in would pass for a refused one.
