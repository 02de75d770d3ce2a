# J24: `domain_flood` needed about twice its threshold
**Found by** a trial, and shown by the check of rules: 300 names of ten random letters raised nothing.

**Cause.** Only labels with six consonants in a row counted, and half of such names have none.

**Fix.** Those still make the debt. Once a client is in debt, its other names under the same domain count too. Names under other domains do not, or a resolver that forwards a flood would accuse them.

**Test.** `a_floods_names_count_though_some_pass_for_words` in `crates/rules/tests/dns.rs`.
