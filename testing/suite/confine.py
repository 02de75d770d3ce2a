"""Runs one job. With root it gets a network, processes, shared memory and a RAM disk of its own."""

import os
import subprocess
import tempfile
import time
from functools import cache

from .job import Company, Job, Outcome

# Only a job that hangs gets this far.
TIME_LIMIT_SECONDS = dict.fromkeys(Company, 600) | {Company.ANY: 3600, Company.FEW: 900}
NAMESPACES = ["unshare", "--mount", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
# libfaketime names files there by process ids, which jobs with their own processes have in common.
OWN_SHARED_MEMORY = "mount -t tmpfs tmpfs /dev/shm"
ENDS_WITH_US = ["setpriv", "--pdeathsig", "KILL"]
# A caller's ignored signals are inherited, and tests stop programs with them.
DEFAULT_SIGNALS = ["env", "--default-signal"]


def confined(command: list[str], needs_real_disk: bool) -> list[str]:
    ram_disk = "" if needs_real_disk else 'mount -t tmpfs tmpfs "$TMPDIR" && '
    # The shell stays, to reap orphans. All that is left ends with it.
    # Linux shares the CPU evenly among sessions, so with one each, a heavy job cannot starve a light one.
    shell = f'{ram_disk}{OWN_SHARED_MEMORY} && ip link set lo up && setsid --wait "$@"; exit $?'
    return [*ENDS_WITH_US, *NAMESPACES, "bash", "-c", shell, "-", *command]


@cache
def may_confine() -> bool:
    return subprocess.run(confined(["true"], True), capture_output=True).returncode == 0


def run(job: Job) -> Outcome:
    limit = ["timeout", "--foreground", "--verbose", "--kill-after", "30", str(TIME_LIMIT_SECONDS[job.company])]
    command = [*DEFAULT_SIGNALS, *limit, *job.command]
    if job.company == Company.ANY:
        command = ["nice", "-n", "0" if job.is_chore else "19", *command]
    elif may_confine():
        command = confined(command, job.needs_real_disk)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile() as output:
        # Some tests act as another user.
        os.chmod(folder, 0o1777)
        env = os.environ | job.env | {"TMPDIR": folder, "PYTHONDONTWRITEBYTECODE": "1"}
        began = time.monotonic()
        with subprocess.Popen(
            command, cwd=job.folder, env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output
        ) as process:
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        text = output.read().decode(errors="replace")
        return Outcome(job, process.returncode, text, time.monotonic() - began, usage.ru_utime + usage.ru_stime)
