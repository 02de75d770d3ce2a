# A name that a feed spares was listed

**Found by** the check of clients and connectors on 5b6dfd8e.

**How it showed.** Adblock's `youtube.com##.ad` and an RPZ's `rpz-passthru` listed their names.

**Cause.** What follows the name passed for a comment or a remark.

**Fix.** Both are bad lines. A CSV row that begins with `#` stays a comment, since a row that was commented out looks the same.

**Test.** `a_name_that_a_feed_spares_or_only_restyles_is_not_listed`
