"""Generates an hour's files, loads them, and checks every code."""

import contextlib
import json
import os
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .options import FILES, ROOT, WRITER_MEMORY, Options
from .processes import CantRun, Failed, Process, run, two_cores
from .workers import Workers

MACHINES = 250
FIRST_STRINGS, STRINGS_A_DAY = 3_000_000_000, 600_000_000
BENCH = ROOT / "bin/bench"


@dataclass(frozen=True)
class Outcome:
    seconds: float
    strikes: int = 0
    writers_core_s: float = 0


def tally(residues: str) -> None:
    try:
        run(BENCH, "tally", stdin=residues)
    except CantRun as wrong:
        raise Failed(wrong) from None


class Loads:
    def __init__(self, options: Options, home: Path) -> None:
        self.options, self.work, self.ledger = options, home / "work", home / "ledger"
        real = FIRST_STRINGS + options.days * STRINGS_A_DAY
        self.strings = real // MACHINES * options.nodes // options.shrink

    def bench(self, command: str, hour: int, *more: object, files: int = FILES) -> str:
        scale = self.options.nodes / MACHINES / self.options.shrink
        data = ("--workload", "mixed", "--dictionary", self.strings, "--files", files)
        return run(BENCH, command, *data, "--scale", scale, "--hour", hour, *more)

    def generate(self, hour: int, *more: str) -> str:
        self.clear()
        return self.bench("generate", hour, "--out", self.work / "in", *more)

    def generate_cut(self, cut: int, cuts: int) -> Path:
        """One of so many equal parts of the dictionary's first strings."""
        folder = self.work / f"cut-{cut}"
        self.bench("generate", 0, "--out", folder, "--part", f"{cut}/{cuts}", files=cuts)
        return folder

    def residue(self, hour: int, *more: str) -> str:
        codes = self.work / "codes"
        return self.bench("check", hour, "--codes", codes, "--ledger", self.ledger, *more)

    def clear(self) -> None:
        shutil.rmtree(self.work, ignore_errors=True)

    def inputs(self) -> list[Path]:
        return sorted((self.work / "in").iterdir())

    def create(self, name: str) -> None:
        shards = self.options.shards * self.options.nodes
        run(self.options.permacode, "create", name, "--shards", shards, "--as", "bytes")

    def load_alone(self, files: list[Path], *more: object, into: str = "user_id") -> None:
        """With one writer, and untimed."""
        limits = ("--memory", "1500m", "--timeout", self.options.timeout)
        run(self.options.permacode, "load", into, *files, *limits, *more)

    def load(self, writers: int, meanwhile: Callable[[], None], workers: Workers | None) -> Outcome:
        """Loads what was generated."""

        def core_seconds() -> float:
            return sum(os.times()[2:4]) + (workers.core_seconds() if workers else 0)

        o, name = self.options, f"load-{time.time_ns()}"
        logs = [(self.work / f"{part}.json", self.work / f"{part}.err") for part in range(writers)]
        began, core_s = time.monotonic(), core_seconds()
        parts: list[Process] = []
        with contextlib.ExitStack() as running:
            for part in range(writers):
                words = [
                    *(two_cores(part) if writers > 1 else []),
                    *(o.permacode, "load", "user_id", self.work / "in", "--id", name),
                    *("--part", f"{part}/{writers}", "--split", "--out", self.work / "codes"),
                    *("--codes-only", "--timeout", o.timeout, "--json"),
                    *(workers.choice_of(part) if workers else WRITER_MEMORY),
                ]
                parts.append(Process(words, *logs[part]))
                running.callback(parts[-1].end)
            while (ends := [part.poll() for part in parts]) != [0] * writers:
                for end, (_, err) in zip(ends, logs, strict=True):
                    if end:
                        raise Failed(f"A writer ended with {end}: {err.read_text()}")
                if time.monotonic() - began > o.timeout:
                    raise Failed(f"A load took over {o.timeout} s.")
                meanwhile()
                time.sleep(0.01)
        strikes = max(json.loads(out.read_text())["strikes"] for out, _ in logs)
        return Outcome(time.monotonic() - began, strikes, core_seconds() - core_s)
