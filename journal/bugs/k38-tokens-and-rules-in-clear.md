# K38: a removed token stayed valid, and a data folder showed the rules
**Found by** the check of the operator's tools. After 5 s a removed token still got 200, and `grep` found the ignore lists in a keeper's data folder.

**Cause.** The certificate and the tokens were read as one, so a fault in either kept both. `layouts/N.json` was plain JSON, since it is checked before the folder is opened.

**Fix.** Each HTTP file is renewed alone. A layout's record is encrypted under the keeper's storage key, inside a JSON file that keeps its format and checksum, so an earlier release still
refuses the folder. At its start a keeper seals the records that are in clear or under an older key, and deletes those that cannot be read.

**Cost.** A change of format. Blocks that the old files freed are not overwritten.

**Tests.** `tokens_change_beside_an_unusable_certificate`, `no_rule_stays_in_clear`, `access/token-stays-*` and `access/data-folder-shows-*`.

**A changed check.** `a_build_that_would_misread_the_data_changes_nothing` edited the record's text. It now writes the same wrong record in clear and sealed, and asserts the same of each.
