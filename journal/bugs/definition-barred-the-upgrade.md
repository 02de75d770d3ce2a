# A definition with the name of a new field barred the upgrade
- **Found by** the check of the operator's tools. Stored rules with `define withdrawn` or `define alike_tries` no longer compiled, so the keepers would not start.
- **Cause.** The list of field names that a definition may hide lacked the two that came after 0.4.0.
- **Fix.** It has them. The other new fields have names that were taken before.
- **Test.** `upgrades/definition-named-as-a-new-field-bars-the-upgrade.py`, which fails without the fix.
