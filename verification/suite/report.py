"""Prints a line as each job ends, and everything that matters at the end."""

import os
import textwrap
from pathlib import Path

from jobs import Job
from results import Result, read_result
from times import Times, write_times

WIDTH = 240


class Report:
    def __init__(self) -> None:
        self._results: dict[Job, Result] = {}

    def note(self, job: Job) -> None:
        result = self._results[job] = read_result(job)
        print(
            f"{_clock((job.started or 0) + job.seconds)}  {'FAILED' if result.failed else 'ok    '}"
            f" {job.seconds:5.0f} s {job.core_seconds:5.0f} core-s  {job.name}"
            + (f"  {job.log}" if result.failed else "")
        )

    def finish(self, jobs: list[Job], seconds: float, times_file: Path) -> bool:
        """True if every job ran, and nothing failed."""
        results = {job: self._results.get(job) or read_result(job) for job in jobs}
        times = Times()
        for job, result in results.items():
            times.update({job.classes[name]: took for name, took in result.class_seconds.items()})
        write_times(times, times_file)
        if times:
            print("\nSeconds for each class:")
        for name, took in sorted(times.items(), key=lambda entry: entry[1]):
            print(f"{took:8.1f}  {name}")

        skipped = [skip for result in results.values() for skip in result.skipped]
        if skipped:
            print("\nSkipped:")
        for name, reason in skipped:
            print(f"  {name}: {reason}"[:WIDTH])

        failed = [(job, *failure) for job, result in results.items() for failure in result.failed]
        for job, name, cause in failed:
            print(f"\nFAILED {name}\n  Log: {job.log}")
            print(textwrap.indent("\n".join(line[:WIDTH] for line in cause.splitlines()), "    "))

        passed = sum(result.passed for result in results.values())
        core_seconds = os.times().children_user + os.times().children_system
        print(f"\nIt took {_clock(seconds).strip()}, and {core_seconds:,.0f} core-seconds.")
        print(f"{passed} passed, {len(failed)} failed, {len(skipped)} skipped")
        return not failed and all(job.status == 0 for job in jobs)


def _clock(seconds: float) -> str:
    return f"{int(seconds // 60):2}:{int(seconds % 60):02}"
