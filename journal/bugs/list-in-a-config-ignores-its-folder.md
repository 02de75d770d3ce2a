# A config's list was read from the working folder

**Found by** the check of deployment, config files and feeds.

**How it showed.** `detect` took another `feed.txt`.

**Cause.** `NAME=FILE` was not known as a path. A top-level key was also read as the first command with that flag reads it.

**Fix.** Each key is read as the running command's flag, and a list's file starts from the config's folder. `-` stays standard input or output.

**Test.** `config::tests`, which holds every flag of every command to its key, alone and beside each other flag.
