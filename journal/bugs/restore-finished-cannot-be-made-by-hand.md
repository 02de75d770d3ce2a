# `restore-finished` could not be made by hand, and a refused restore deleted it

**Found by** the check of the operator's tools on 5b6dfd8e.

**How it showed.** A restored cluster whose data was given up waited for its backup again.

**Cause.** A line end made the file differ from the id. A restore deletes these files before it starts the keepers, and a refusal left them so.

**Fix.** White space does not count. A restore that a working cluster refuses puts the files back.

**Test.** `operator/restore-finished-cannot-be-made-by-hand.py`, which fails on 5b6dfd8e.
