# A column that was chosen by number ignored masks and types

**Found by** the check of clients and connectors on 5b6dfd8e.

**How it showed.** With `--column 1`, a /24 became one address, and `invoice.zip` a domain.

**Cause.** With a number, no header was looked for.

**Fix.** A row that names a column of types or masks is the header then too.

**Test.** `a_columns_number_gives_what_its_name_gives`
