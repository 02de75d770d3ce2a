# A removed founder misleads a keeper with an empty disk
- **Found by** the check of records. After a power loss a keeper came back empty, beside a founder that had been removed while it was dead. The cluster stayed down until an operator acted. 0.4.0 resumes.
- **Cause.** With no map, it believed the founder's stale one, in which it holds data. It then took the present keepers for leftovers of a restore, for as long as the founder kept speaking.
- **Tried and undone** (39d6b257). A keeper that began with no map believed the later one after 10 s, whoever else spoke. That mended it, but its check then undid a restore in silence:
  the empty keeper cannot tell a stale founder from a restored one (`restores/empty-keeper-undoes-*`). A wait that the status names is the lesser harm.
- **Fixed** [later](../what-a-keeper-can-know.md#an-empty-keeper-in-doubt): it answers them while it doubts them.
