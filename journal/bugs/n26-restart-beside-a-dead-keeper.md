# N26: a restart beside a dead keeper stops alerts
A [later design](../what-a-keeper-can-know.md) replaces part of what this leaves open.

**Found by** the check of the core: `delay/restart-beside-dead-keeper-stops-alerts.py`.

**How it shows.** Of three keepers one is dead and one restarts with its disk intact. Nothing is saved until the third is back, or `presume-lost`.

**Cause.** The [rejoin rule](../rejoin-rule.md) trusts no disk at a start.

**No fix.** Let C lead, and commit an entry with A alone. C dies, and A restarts from a disk that is older than the entry. A and B now have exactly the files and
memory that they would have if C had died before it sent the entry. In that second run they should go on, and in the first that loses a confirmed entry to one old
disk, which is promised to be survived. No rule can do both.

| Tried on paper | Why it fails |
|---|---|
| B has stayed up, and vouches | B never saw the entry. |
| A mark of a clean shutdown, or a counter | It goes back with the disk, and a killed keeper has none. |
| Commit on all three | One dead keeper then stops everything. |
| Before A commits alone with B, both note that C is out | This helps only if C died well before the restart. B, if it has stayed up, then has every entry since. It needs a change of the quorum at every absence, and a second one before C counts again. It does not cover the script, where both go at once. |

Five replicas go on in this case, and saved data comes first, so the wait stays.
