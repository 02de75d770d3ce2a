# Settings that were accepted and not followed
**Found by** the checks of rules. `commands/param-keeps-the-old-value-of-another.py`: `param limit = threshold` kept the default under `--set`.
And `ignore_domains = ["*.example.org"]` ignored nothing.

**Cause.** Defaults were evaluated once, before any setting. A `*` was a letter of the domain.

**Fix.** After all settings, each param that none has set is evaluated again, and takes over values for named prefixes. A leading `*.` is dropped, and
any other `*`, or a URL, is refused.

**Cost.** A rule set has the new field `literal_settings`, which is true for those that a release stored. A param can be a table's window, so
following it would change the layout of stored tables. The next `seine rules apply` clears it.

**Tests.** `a_param_follows_the_one_that_it_names_unless_it_is_set`, `stored_rules_keep_the_layout_in_which_no_param_followed`,
`a_wildcard_in_an_ignored_domain_works_or_is_refused`.

A later lead: `ignore_domains` with a space or a Unicode name matched no name on the wire. Those are refused too, and the same test of wildcards shows it. Stored rules still load.
