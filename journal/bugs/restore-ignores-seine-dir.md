# `restore` ignored `SEINE_DIR`

**Found by** the check of deployment, config files and feeds.

**How it showed.** The cluster was made in the config's folder.

**Cause.** `restore` and `init` declare a `--dir` of their own.

**Fix.** Both read the variable.

**Test.** `config::tests`, which holds every flag of every command to its key, alone and beside each other flag.
