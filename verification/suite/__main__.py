"""Runs the formatters' checks, the linters, the models and every test. See docs/testing.md."""

import argparse
import fcntl
import os
import shutil
import signal
import sys
from contextlib import suppress
from pathlib import Path

from changes import Changes, changed_files
from host import stolen_share
from jobs import Scheduler
from modules import Module, TestClass, read_modules
from plan import PLANTS, SIMULATOR, Plan
from report import Report
from times import RECORDED, read_times

CHECKOUT = Path(__file__).resolve().parents[2]
OUTPUT = CHECKOUT / "target/suite"
QUICK_SEEDS = 25
ONE_REAL_LOAD = "cli.FirstPagesTest"


class BuildFailed(Exception):
    pass


class Suite:
    def __init__(self, cores: int) -> None:
        stolen = stolen_share()
        self.cores = max(1, round(cores * (1 - stolen)))
        if stolen:
            print(f"The host takes {stolen:.0%} of the time, so this plans for {self.cores} cores.")
        self.times = read_times()
        self.plan = Plan(CHECKOUT, OUTPUT, self.cores, self.times)
        self.report = Report()
        self.scheduler = Scheduler(self.cores, self.report.note, in_turns=stolen > 0)
        self.launcher = self.plan.launcher()

    def run_all(self) -> None:
        plan = self.plan
        self.scheduler.add([self.launcher, plan.script_linters(), plan.own_tests()])
        self.scheduler.add([*plan.models(), plan.java_linters()])
        self._run(_classes(self._build("-Dquick")))

    def run_named(self, names: list[str]) -> None:
        classes = _classes(self._build("-Dquick"))
        named: list[TestClass] = []
        for name in names:
            found = [it for it in classes if name in (it.simple_name, it.name, it.module.name)]
            if not found:
                raise SystemExit(f"No test class, and no module with tests, is called {name}.")
            named += found
        self._run(list(dict.fromkeys(named)))

    def run_changed(self, changes: Changes) -> None:
        plan = self.plan
        self.scheduler.add([plan.script_linters()])
        if changes.are_under("verification/suite"):
            self.scheduler.add([plan.own_tests()])
        if changes.are_under("verification/model"):
            self.scheduler.add(plan.models())
        if not changes.need_caches:
            os.environ["PERMACODE_AOT"] = "off"
        if changes.alter_the_product:
            self.scheduler.add([self.launcher])
        modules = {module.name: module for module in self._build(*_lint_only(changes.to_lint))}
        classes = {test.name: test for test in _classes(list(modules.values()))}
        plants = classes.pop(PLANTS)
        chosen, left_out = changes.choose(classes.values(), self.times, self.cores)
        if changes.alter_the_product and classes[ONE_REAL_LOAD] not in chosen:
            chosen.append(classes[ONE_REAL_LOAD])
        if changes.reach(modules[SIMULATOR]) or changes.are_under(SIMULATOR):
            self.scheduler.add([plan.seeds(modules[SIMULATOR], QUICK_SEEDS)])
            chosen.append(plants)
        if names := [test.name for test in left_out if test not in chosen]:
            print(f"{len(names)} related tests don't fit in the time. The nearest:")
            print("  bin/test", *names[:15])
        self._run(chosen, "-Dplants.in=" + ",".join(file.stem for file in changes.java))

    def _build(self, *options: str) -> list[Module]:
        build = self.plan.build(*options)
        self.scheduler.add([build])
        self.scheduler.run(until=build)
        if build.status != 0:
            raise BuildFailed
        return read_modules(CHECKOUT, self.plan.description)

    def _run(self, classes: list[TestClass], *properties: str) -> None:
        jobs = list(self.plan.tests(classes, self.launcher, properties))
        if any(job.after for job in jobs):
            self.scheduler.add([self.launcher])
        self.scheduler.add(jobs)
        self.scheduler.run()


def _classes(modules: list[Module]) -> list[TestClass]:
    return [test for module in modules for test in module.test_classes]


def _lint_only(sources: list[Path]) -> list[str]:
    """Maven's options that check just those sources."""
    if not sources:
        return ["-Dquick"]
    for source in sources:
        # Or Maven, finding classes from a build with no linters, would compile nothing.
        compiled = str(source.with_suffix(".class")).replace("/src/main/java/", "/target/classes/")
        Path(compiled.replace("/src/test/java/", "/target/test-classes/")).unlink(missing_ok=True)
    names = {source.stem for source in sources}
    # The linter can only be told what to leave out.
    others = {source.stem for source in CHECKOUT.glob("**/src/*/java/**/*.java")} - names
    return [f"-DspotlessFiles={_any_of(names)}", f"-Dunlinted={_any_of(others)}"]


def _any_of(classes: set[str]) -> str:
    return f".*/({'|'.join(sorted(classes))})[.]java"


def _record() -> None:
    shutil.copy(OUTPUT / "times.tsv", RECORDED)
    simulator = CHECKOUT / SIMULATOR
    shutil.copy(simulator / "target/catching-seeds.tsv", simulator / "src/test")


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="bin/test",
        description=__doc__,
        epilog="Other options go to Maven: bin/test -pl cli -am -Dtest=InputTest",
    )
    parser.add_argument("--cores", type=int, default=1, help="plan for this many (default: all)")
    choice = parser.add_mutually_exclusive_group()
    choice.add_argument("names", nargs="*", default=[], help="only these classes or modules")
    choice.add_argument(
        "--changed",
        nargs="?",
        const="main",
        metavar="COMMIT",
        help="only what is nearest to the changes since main, or since COMMIT",
    )
    choice.add_argument(
        "--record",
        action="store_true",
        help="run everything, and keep each class's time and the seed that caught each planted bug",
    )
    options = parser.parse_args()

    OUTPUT.parent.mkdir(exist_ok=True)
    with OUTPUT.with_suffix(".lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise SystemExit("bin/test is already running in this checkout.") from None
        shutil.rmtree(OUTPUT, ignore_errors=True)
        OUTPUT.mkdir()
        for ending in (signal.SIGTERM, signal.SIGHUP):
            signal.signal(ending, signal.default_int_handler)
        suite = Suite(max(1, options.cores))
        finished = False
        try:
            with suppress(BuildFailed, KeyboardInterrupt):
                if options.changed:
                    suite.run_changed(Changes(CHECKOUT, changed_files(CHECKOUT, options.changed)))
                elif options.names:
                    suite.run_named(options.names)
                else:
                    suite.run_all()
                finished = True
        finally:
            suite.scheduler.stop()
        jobs, seconds = suite.scheduler.jobs, suite.scheduler.elapsed()
        passed = suite.report.finish(jobs, seconds, OUTPUT / "times.tsv") and finished
        if options.record and passed:
            _record()
        return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
