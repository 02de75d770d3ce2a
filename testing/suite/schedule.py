"""Decides when each job starts: by company, then longest first, as far as the cores go."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from .job import Company, Job, Outcome

# A cluster's start is its busiest moment, so no two share it.
STARTS_APART_SECONDS = dict.fromkeys(Company, 0.5) | {Company.ANY: 0, Company.CROWD: 0.1}


def next_to_start(waiting: list[Job], running: list[Job], cores: float) -> Job | None:
    """Only a lock lets one job pass another, so a large one never starves."""
    locks = {job.lock for job in running if job.lock}
    job = next((job for job in waiting if job.lock not in locks), None)
    if job is None or not running:
        return job
    fits = job.cores + sum(other.cores for other in running) <= cores
    is_undisturbed = all(other.company == job.company for other in running)
    return job if fits and is_undisturbed else None


def outcomes(jobs: list[Job], cores: float, run: Callable[[Job], Outcome]) -> Iterator[Outcome]:
    # Jobs that share a lock are one long job.
    waiting = sorted(jobs, key=lambda job: (job.company, job.lock is None, -job.seconds))
    running: dict[Future[Outcome], Job] = {}
    with ThreadPoolExecutor(len(jobs)) as pool:
        while waiting or running:
            while job := next_to_start(waiting, list(running.values()), cores):
                waiting.remove(job)
                running[pool.submit(run, job)] = job
                time.sleep(STARTS_APART_SECONDS[job.company])
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                del running[ended]
                yield ended.result()
