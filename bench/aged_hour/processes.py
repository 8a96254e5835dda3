"""Runs commands, and waits for conditions."""

import os
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path


class CantRun(Exception):
    """One of the benchmark's own steps failed."""


class Failed(Exception):
    """A load failed, or a code is wrong."""


class Process(subprocess.Popen[bytes]):
    """A child that ends with this script, even if that is killed."""

    def __init__(self, words: Sequence[object], out: Path, err: Path) -> None:
        with out.open("a") as stdout, err.open("a") as stderr:
            super().__init__(
                ["setpriv", "--pdeathsig", "KILL", *map(str, words)],
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                start_new_session=True,
            )

    def end(self) -> None:
        self.kill()
        self.wait()

    def core_seconds(self) -> float:
        if self.returncode is not None:
            return 0
        stat = Path(f"/proc/{self.pid}/stat").read_text()
        return sum(map(int, stat.rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def run(*words: object, stdin: str = "") -> str:
    command = [str(word) for word in words]
    done = subprocess.run(command, input=stdin, capture_output=True, text=True, check=False)
    if done.returncode:
        raise CantRun(f"{' '.join(command)}: {done.stderr.strip()[-1000:]}")
    return done.stdout


def wait_for(what: str, test: Callable[[], bool], seconds: float, pause: float = 0.2) -> None:
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            raise CantRun(f"Waited {seconds} s for {what}.")
        time.sleep(pause)


def two_cores(turn: int) -> list[str]:
    """The launcher and the JVM size themselves by the cores that they see."""
    cores = sorted(os.sched_getaffinity(0))
    return ["taskset", "-c", ",".join(str(cores[(2 * turn + i) % len(cores)]) for i in (0, 1))]
