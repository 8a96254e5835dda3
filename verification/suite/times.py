"""How long each test class took when last recorded. It orders the work, and fails nothing."""

from pathlib import Path

RECORDED = Path(__file__).with_name("times.tsv")
HEADER = "# Each class's seconds, its tests added up. bin/test --record writes this."
GUESS_FOR_A_NEW_CLASS = 20.0


class Times(dict[str, float]):
    def __missing__(self, name: str) -> float:
        return GUESS_FOR_A_NEW_CLASS


def read_times() -> Times:
    rows = (line.split("\t") for line in RECORDED.read_text().splitlines()[1:])
    return Times({name: float(seconds) for seconds, name in rows})


def write_times(times: Times, file: Path) -> None:
    rows = (f"{seconds:.1f}\t{name}" for name, seconds in sorted(times.items()))
    file.write_text("\n".join([HEADER, *rows, ""]))
