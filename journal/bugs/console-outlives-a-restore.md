# The console kept undone alerts after a restore
**Found by** the check of the clients. Under "Keeping up" a page of `seine console` listed ten alerts that were gone, and none of the four new ones.

**Cause.** The page loads anew only when its server is another process, and searches again only when the log is longer than it was.

**Fix.** The server watches control as an ingress does, and takes a new `server_id` at a restore. That also renews the rules and the open alert.

**Cost.** A node that is asked for the status keeps one watch open.

**Test.** `restores/console-keeps-undone-*`, in Chromium.
