"""Each case is one run on a fresh cluster."""

from . import absences, clocks, load, nodes, operations, spools, takeovers, upgrades

__all__ = ["absences", "clocks", "load", "nodes", "operations", "spools", "takeovers", "upgrades"]
