# K10: commands acted on another folder, and `init` replaced an authority
**Found by** the check of the operator's tools.

**It showed** in three ways. `seine up --dir COPY` ran, and upgraded, the original's data. A moved folder could not start. `init` and `up`
wrote a new `authority.pem` over the old one if only `cluster.json` was missing, which the error of `grant` advised.

**Cause.** `nodes.json` holds absolute paths, which were run as they stood. A folder counted as a cluster's only by its `cluster.json`.

**Fix.** Whoever reads `nodes.json` leads its paths into the folder that it was read from, so folders of every release can move.
A copy also has the original's addresses and credentials, and so `ingest --dir COPY` would still feed the running original. Every command
therefore fails if the folder's keepers are down while something listens at their addresses. A folder that has an authority, a credential
or a charter but no `cluster.json` gets an error that says so, and nothing is written.

The check of this fix found that a first `up` which met a full disk left an authority behind that barred the next try. A founding that fails
now takes its files back (`commands/first-up-on-full-disk-spoils-the-folder.py`).

**Cost.** A copy of a local cluster's whole folder no longer serves as a client's folder for the original; `seine grant` makes those.

**Tests.** `operations::folders` (all fail on 0.4.0), the release samples, which now open where they are unpacked, and
`testing/bugs/commands/copied-folder-*` and `init-overwrites-*`.
