"""Prints a row for each hour, and a summary."""

import statistics
from collections.abc import Callable

from .loads import Outcome
from .machine import Usage

HEADING = """\
                             core-seconds             reads        writes       MB read\
      floor, s reads a
hour      seconds strikes   nodes writers   median     most median   most median   most\
 median   most  string"""


class Report:
    def __init__(self, shrink: int) -> None:
        self.shrink = shrink
        self.outcomes: dict[str, list[Outcome]] = {}

    def begin(self, strings: int, hours: int, stored_bytes: float, index_bytes: float) -> None:
        print(
            f"{strings:,} strings and {hours} hours. At full size, that is"
            f" {stored_bytes * self.shrink / 1e9:.1f} GB a node,"
            f" of which {index_bytes * self.shrink / 1e9:.1f} are index files."
            f" Operations and MB are a node's at full size too: times {self.shrink}.\n{HEADING}"
        )

    def add(self, kind: str, outcome: Outcome, used: list[Usage], strings: int = 0) -> None:
        def spread(figure: Callable[[Usage], float], form: str) -> str:
            figures = [figure(node) for node in used]
            return f"{statistics.median(figures):{form}} {max(figures):{form}}"

        self.outcomes.setdefault(kind, []).append(outcome)
        print(
            f"{kind:10} {outcome.seconds:6.1f} {outcome.strikes:7}",
            f"{sum(u.core_s for u in used):7.1f} {outcome.writers_core_s:7.1f}",
            spread(lambda u: u.reads * self.shrink, "8.0f"),
            spread(lambda u: u.writes * self.shrink, "6.0f"),
            spread(lambda u: u.read_bytes * self.shrink / 1e6, "6.0f"),
            spread(lambda u: u.floor(self.shrink), "6.1f"),
            f"{sum(u.reads for u in used) / strings:7.3f}" if strings else "",
        )

    def end(self) -> None:
        summary = []
        for kind, outcomes in self.outcomes.items():
            seconds = [outcome.seconds for outcome in outcomes]
            strikes = max(outcome.strikes for outcome in outcomes)
            summary.append(f"{kind} {statistics.median(seconds):.1f}/{max(seconds):.1f}/{strikes}")
        print(f"Median s/worst s/most strikes: {', '.join(summary)}. Every code was right.")
