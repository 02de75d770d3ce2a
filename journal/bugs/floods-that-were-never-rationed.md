# Three kinds of flood were never rationed, and other traffic paid
**Found by** a tester of the limits, with three scripts.

| Script | How it showed | Cause |
|---|---|---|
| `flood-of-two-kinds-is-never-rationed.py` | 59 to 74 of 160 scanners were missed, and alerts took up to 47 s. | Two wide sets passed for a change of routes, and neither had the 90% of the work that a wide one needed. |
| `one-flow-of-queries-costs-other-hosts-scans.py` | 12 to 33 of 150 scanners were missed. | A set of under 500 flows a second was never blamed, whatever its work. |
| `ingress-reload-lets-a-flood-through.py` | Alerts took 17 to 27 s after a SIGHUP. | The successor had no past, so a wide flood was no surge to it. |

**Cause.** All three were guards against refusing honest traffic on an estimate.

**Fix.** [Nothing is refused on an estimate any more](../hold-then-refuse.md), so once a source has a cut, sets are chosen by their work. Those that are no conversations count together, and a set of few flows is refused whole.
The cut travels to a successor with the source's arrears.

**Cost.** In a real overload, an honest set with a third of the work is refused where groups of all pairs would have been.

**Test.** Those scripts, and `so_does_a_wide_one_of_two_kinds`, `so_does_one_of_queries_from_one_socket` and `a_reload_of_the_ingress_gives_a_flood_no_second_onset`.
