# J15: an SSH try that is held back is lost without a close (open)
**Found by** the check of known issues. `testing/bugs/rules/ssh-guess-without-a-close-is-lost.py` shows it.

**Cause.** The refusal could be a prompt, so the reader waits for the next exchange or the close. A flow that falls silent is forgotten, and its reader is not told.

**What a fix needs.** None was tried. The flow must set a timer while a try is held back, and end its readers when that finds it silent. The reader cannot speak
sooner, or 20 parallel connections that are all at their prompts would be a guesser.
