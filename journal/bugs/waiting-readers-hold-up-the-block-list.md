# Waiting readers held up the block list

**Found by** the check of deployment, config files and feeds.

**How it showed.** With 16 long polls under way, the block list and a new silence got 503. The API also took `wait=61`, and dropped the first of two `since`.

**Cause.** All shared one limit, and only some parameters were checked for repeats.

**Fix.** Questions on incidents have 16 places of their own. Those parameters get 400.

**Test.** `http::waiting_readers_hold_up_no_block_list_and_no_parameter_is_dropped`.
