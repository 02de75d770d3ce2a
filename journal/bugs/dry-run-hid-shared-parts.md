# `rules apply --dry-run` showed no change in a template
**Found by** the check of the clients. The same held for a file's definitions and constants, and for a real `apply`.

**Cause.** Only the text between a rule's braces was compared.

**Fix.** The parts that rules share are compared too, and named with their file.

**Test.** `commands/dry-run-hides-*`.

**The check of this fix** found that a text passed for unchanged if another file had it (`commands/dry-run-hides-a-constant-*`). The file now counts too.
