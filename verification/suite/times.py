"""How long each test class took when last recorded. It orders the work, and fails nothing."""

from pathlib import Path
from typing import NamedTuple

RECORDED = Path(__file__).with_name("times.tsv")
HEADER = (
    "# Seconds, core-seconds and class. To renew it, copy target/suite/times.tsv after bin/test."
)


class Time(NamedTuple):
    seconds: float
    core_seconds: float


class Times(dict[str, Time]):
    def __missing__(self, name: str) -> Time:
        """A guess, for a new class."""
        return Time(15, 20)


def read_times() -> Times:
    rows = (line.split("\t") for line in RECORDED.read_text().splitlines()[1:])
    return Times({name: Time(float(seconds), float(cpu)) for seconds, cpu, name in rows})


def write_times(times: Times, file: Path) -> None:
    rows = (f"{seconds:.1f}\t{cpu:.1f}\t{name}" for name, (seconds, cpu) in sorted(times.items()))
    file.write_text("\n".join([HEADER, *rows, ""]))
