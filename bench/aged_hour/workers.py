"""A resident worker for each writer, on that writer's two cores."""

import contextlib
from pathlib import Path

from .options import WRITER_MEMORY, Options
from .processes import Process, two_cores, wait_for


class Workers:
    def __init__(self, options: Options, home: Path, cleanup: contextlib.ExitStack) -> None:
        self.options = options
        self.processes: list[Process] = []
        logs = [home / f"worker-{part}.log" for part in range(options.writers)]
        for part, log in enumerate(logs):
            log.write_text("")
            words = [*two_cores(part), options.permacode, "worker", *self.choice_of(part)]
            self.processes.append(Process([*words, *WRITER_MEMORY], log, log))
            cleanup.callback(self.processes[-1].wait)
            cleanup.callback(self.processes[-1].terminate)
        wait_for("the workers", lambda: all("Ready" in log.read_text() for log in logs), 120)

    def choice_of(self, part: int) -> tuple[str, str]:
        """A command goes to the worker whose cluster has the same first address."""
        return ("--cluster", f"127.0.0.1:{self.options.port + part}")

    def core_seconds(self) -> float:
        return sum(process.core_seconds() for process in self.processes)
