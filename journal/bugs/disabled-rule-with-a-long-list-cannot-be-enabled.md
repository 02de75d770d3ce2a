# A disabled rule with a long list could not be enabled
**Found by** a check of `rules apply --set RULE.enabled=true`.

**Cause.** The list was taken out of the text because the rules compiled without it, but a disabled rule is not laid out.

**Fix.** That trial enables every rule.

**Test.** `a_disabled_rule_keeps_a_long_list_that_it_needs_in_the_store`.
