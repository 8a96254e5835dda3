"""Runs commands side by side, without giving the machine more than it can do."""

import ctypes
import os
import shlex
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def _children() -> list[int]:
    found = []
    for status in (Path("/proc", name, "status") for name in os.listdir("/proc") if name.isdigit()):
        with suppress(OSError):
            if f"\nPPid:\t{os.getpid()}\n" in status.read_text(errors="replace"):
                found.append(int(status.parent.name))
    return found


@dataclass(eq=False)
class Job:
    name: str
    command: list[str]
    folder: Path
    output: Path
    cores: int = 1
    expected_seconds: float = float("inf")
    # Work that no real clock times. It yields the cores to the rest, so that they don't time out.
    in_background: bool = False
    # It must be expected to take longer, so that this one can't hold the cores that it needs.
    after: "Job | None" = None
    # The classes that it gives JUnit, each with its name in reports.
    classes: dict[str, str] = field(default_factory=dict)

    started: float | None = field(default=None, init=False)
    seconds: float = field(default=0, init=False)
    core_seconds: float = field(default=0, init=False)
    status: int | None = field(default=None, init=False)

    @property
    def log(self) -> Path:
        return self.output / "log"


class Scheduler:
    """Starts the longest job first. Foreground and background may each fill all the cores.

    A host that steals time knows nothing of nice. There they take turns, the foreground first.
    """

    def __init__(self, cores: int, on_end: Callable[[Job], None], in_turns: bool = False) -> None:
        self.jobs: list[Job] = []
        self._cores = cores
        self._on_end = on_end
        self._in_turns = in_turns
        self._began = time.monotonic()
        self._running: dict[int, tuple[Job, subprocess.Popen[bytes]]] = {}
        # Nodes detach from the test that starts them. This makes them children of this process.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)

    def elapsed(self) -> float:
        return time.monotonic() - self._began

    def add(self, jobs: Iterable[Job]) -> None:
        self.jobs += [job for job in jobs if job not in self.jobs]

    def run(self, until: Job | None = None) -> None:
        """Returns once that job has ended, or else all of them."""
        while until is None or until.status is None:
            self._start_what_fits(in_background=False)
            if not (self._in_turns and self._has_foreground_left()):
                self._start_what_fits(in_background=True)
            if not self._running:
                return
            self._collect_one()

    def stop(self) -> None:
        """Kills what still runs: jobs, and all that they have left behind."""
        while children := _children():
            for pid in children:
                os.kill(pid, signal.SIGKILL)
            self._collect_one()

    def _has_foreground_left(self) -> bool:
        return any(job.status is None and not job.in_background for job in self.jobs)

    def _start_what_fits(self, in_background: bool) -> None:
        jobs = [job for job in self.jobs if job.in_background == in_background]
        busy = sum(job.cores for job in jobs if job.started is not None and job.status is None)
        for job in sorted(jobs, key=lambda job: -job.expected_seconds):
            if job.started is None:
                if busy > 0 and busy + job.cores > self._cores:
                    # Narrower jobs wait too, or they would keep this one out until the end.
                    return
                # For the same reason, one that waits for another holds its cores meanwhile.
                busy += job.cores
                if job.after is None or job.after.status is not None:
                    self._start(job)

    def _start(self, job: Job) -> None:
        job.output.mkdir(parents=True, exist_ok=True)
        (job.output / "command").write_text(shlex.join(job.command) + "\n")
        cpus = sorted(os.sched_getaffinity(0))
        if self._in_turns and not job.in_background:
            # A JVM's threads spin while the host keeps one of them waiting.
            cpus = cpus[: self._cores]
        placed = ["taskset", "--cpu-list", ",".join(map(str, cpus))]
        with job.log.open("wb") as log:
            process = subprocess.Popen(
                [*placed, "nice", "-n", "10" if job.in_background else "0", *job.command],
                cwd=job.folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=subprocess.STDOUT,
                process_group=0,
            )
        job.started = self.elapsed()
        self._running[process.pid] = job, process

    def _collect_one(self) -> None:
        pid, status, usage = os.wait4(-1, 0)
        if pid not in self._running:
            return
        job, process = self._running.pop(pid)
        job.status = process.returncode = os.waitstatus_to_exitcode(status)
        job.seconds = self.elapsed() - (job.started or 0)
        job.core_seconds = usage.ru_utime + usage.ru_stime
        self._on_end(job)
