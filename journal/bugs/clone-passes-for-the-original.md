# A cloned machine passed for the original
**Found by** the review of what the journal admits. It was read, and not shown on machines.

**Cause.** A spool folder's name holds on the machine with the same id and host name, and a clone has both. Its copy of a lock then proved the end of an ingress that was only cut off, and that one's frames could be given up.

**Fix.** The folder also notes the permanent addresses of the machine's cards. A machine that has none of them takes the folder for a copy. **Cost.** A machine whose cards were all replaced while its ingress was dead needs `seine seal --silent`. Clones with no card of their own, such as containers, still pass.

**Tests.** `a_clone_with_the_same_id_…`.
