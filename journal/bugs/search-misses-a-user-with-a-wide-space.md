# The search missed a name with a tab or a wide space
**Found by** the check of clients and connectors: `alerts --subject` found nothing for a user whose name has an ideographic space.

**Cause.** A query is parted at every blank. An alert's text was parted before its escapes were undone.

**Fix.** Each part of the unescaped name is a term too.

**Test.** `an_alert_is_found_by_whatever_it_names_…`.
