"""The confinement of the shipped systemd units, applied as systemd applies it."""

import ctypes
import os
import resource

from lib.base import CONTROL as IS_CONTROL
from lib.field import run

UNITS = os.environ.get("UNITS", os.path.dirname(__file__) + "/../../../../deploy/systemd")
KILL_PROCESS, ERRNO, ALLOW = 0x80000000, 0x50000, 0x7FFF0000


def settings(role):
    return [tuple(line.strip().split("=", 1)) for line in open(f"{UNITS}/seine-{role}.service") if "=" in line]


def expand(name):
    if not name.startswith("@"):
        return {name}
    lines = [line.strip() for line in run("systemd-analyze", "syscall-filter", name).stdout.splitlines()[1:]]
    return set().union(*(expand(line) for line in lines if line and not line.startswith("#")))


def confinement(role):
    unit, library = settings(role), ctypes.CDLL("libseccomp.so.2")
    names = [name for key, value in unit if key == "SystemCallFilter" for name in value.split()]
    allowed = set().union(*map(expand, ["@default", *names]))
    library.seccomp_init.restype = ctypes.c_void_p
    otherwise = ERRNO | 1 if "SystemCallErrorNumber" in dict(unit) else KILL_PROCESS
    rules = ctypes.c_void_p(library.seccomp_init(ctypes.c_uint32(otherwise)))
    for number in (library.seccomp_syscall_resolve_name(name.encode()) for name in allowed):
        if number >= 0:
            library.seccomp_rule_add(rules, ctypes.c_uint32(ALLOW), number, 0)

    def confine():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        assert IS_CONTROL or not names or library.seccomp_load(rules) == 0

    return confine


def as_its_user(role):
    """The start of a command line that leaves a stranger with only the unit's capabilities."""
    unit = dict(settings(role))
    assert unit["User"] != "root"
    kept = "".join(",+" + name.removeprefix("CAP_").lower() for name in unit.get("AmbientCapabilities", "").split())
    sets = [f"--{name}=-all{kept}" for name in ("inh-caps", "ambient-caps", "bounding-set")]
    return ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--no-new-privs", *sets]
