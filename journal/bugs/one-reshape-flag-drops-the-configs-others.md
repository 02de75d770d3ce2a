# One flag of `reshape` dropped the config's other keys

**Found by** the check of deployment, config files and feeds.

**How it showed.** `--journals` dropped `retain_alerts`, and 60 of 90 alerts were then deleted.

**Cause.** A flag overrode its whole required group, which was meant for `-r` and `-i`. `gen --planted` did the same.

**Fix.** A flag replaces only its key, keys that conflict with it, and the other kind of source. A section replaces the top by the same rule.

**Test.** `config::tests`, which holds every flag of every command to its key, alone and beside each other flag.
