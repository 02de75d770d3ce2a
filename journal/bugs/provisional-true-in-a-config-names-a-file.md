# `provisional = true` named a file

**Found by** the check of deployment, config files and feeds.

**How it showed.** The forwarder wrote to a file named `true`.

**Cause.** The config knew no flag whose value is optional.

**Fix.** Such a flag is a switch for `true` and `false`. A flag that needs a value refuses them.

**Test.** `config::tests`, which holds every flag of every command to its key, alone and beside each other flag.
