"""Turns the build, the linters and the test classes into jobs."""

import math
import os
import re
import shutil
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from jobs import Job
from modules import Module, TestClass, describing_goals
from times import Times

SIMULATOR = "verification/simulator"
PLANTS = "simulator.PlantedBugTest"
# Short enough to fill gaps at the end of a run, and long enough to pay for a JVM's warming up.
BATCH_SECONDS = 150


def batches(classes: Iterable[TestClass], times: Times) -> Iterator[list[TestClass]]:
    """Groups of classes that share a JVM. A class that is longer than a batch has its own."""
    groups = defaultdict(list)
    for test in sorted(classes, key=lambda test: -times[test.name]):
        groups[test.execution, test.name == PLANTS].append(test)
    for group in groups.values():
        # Every JVM that runs the simulator spends minutes compiling the same code.
        limit = math.inf if group[0].module.name == SIMULATOR else BATCH_SECONDS
        batch: list[TestClass] = []
        for test in group:
            if batch and sum(times[it.name] for it in [*batch, test]) > limit:
                yield batch
                batch = []
            batch.append(test)
        yield batch


class Plan:
    def __init__(self, checkout: Path, output: Path, cores: int, times: Times) -> None:
        self.description = output / "effective-pom.xml"
        self._checkout = checkout
        self._output = output
        self._cores = cores
        self._times = times
        self._java = os.environ["JAVA_HOME"] + "/bin/java"

    def build(self, *options: str) -> Job:
        return self._maven("build", *options, "package", *describing_goals(self.description))

    def java_linters(self) -> Job:
        job = self._maven("java-linters", "-Plint-apart", "package")
        job.in_background = True
        return job

    def script_linters(self) -> Job:
        return self._command("script-linters", "verification/suite/lint-scripts")

    def launcher(self) -> Job:
        return self._command("launcher", "bin/permacode", "--version")

    def own_tests(self) -> Job:
        folder = str(Path(__file__).parent)
        return self._command("runner", sys.executable, "-m", "unittest", "discover", "-s", folder)

    def models(self) -> Iterator[Job]:
        if shutil.which("spin") and shutil.which("gcc"):
            yield self._command("models", "verification/model/check", in_background=True)
        else:
            print("The models are not checked, because spin or gcc is not installed.")

    def seeds(self, simulator: Module, count: int) -> Job:
        jvm = [self._java, *simulator.test_classes[0].execution.jvm_arguments]
        program = ["dev.permacode.simulator.Simulator", "run", "1", str(count)]
        # The optimising compiler would cost more than so few seeds.
        command = [*jvm, "-XX:TieredStopAtLevel=1", *program]
        return self._command(f"{count}-seeds", *command, in_background=True)

    def tests(
        self, classes: Iterable[TestClass], launcher: Job, properties: Sequence[str] = ()
    ) -> Iterator[Job]:
        for batch in batches(classes, self._times):
            first = batch[0]
            module = first.module
            seconds = sum(self._times[test.name] for test in batch)
            threads = self._threads(first, seconds)
            name = first.name + (f"+{len(batch) - 1}" if len(batch) > 1 else "")
            output = self._output / re.sub(r"[()]", "_", name)
            yield Job(
                name,
                self._junit(batch, threads, output, properties),
                module.folder,
                output,
                cores=1 if module.name == SIMULATOR else threads * module.cores_of_a_test,
                expected_seconds=seconds / threads,
                in_background=module.name == SIMULATOR,
                after=launcher if module.starts_commands else None,
                classes={test.full_name: test.name for test in batch},
            )

    def _threads(self, test: TestClass, seconds: float) -> int:
        """How many tests of a batch run at once. No batch takes more than half the cores."""
        half = self._cores // 2
        if test.module.name == SIMULATOR:
            return max(1, half)
        wanted = math.ceil(seconds / BATCH_SECONDS) if test.is_concurrent else 1
        return max(1, min(wanted, half // test.module.cores_of_a_test))

    def _junit(
        self, batch: list[TestClass], threads: int, output: Path, properties: Sequence[str]
    ) -> list[str]:
        parallel = "--config=junit.jupiter.execution.parallel.config"
        return [
            self._java,
            *batch[0].execution.jvm_arguments,
            *properties,
            "org.junit.platform.console.ConsoleLauncher",
            "execute",
            "--disable-banner",
            "--disable-ansi-colors",
            "--details=testfeed",
            "--config=junit.platform.reporting.open.xml.enabled=true",
            f"--config=junit.platform.reporting.output.dir={output}",
            f"{parallel}.strategy=fixed",
            f"{parallel}.fixed.parallelism={threads}",
            f"{parallel}.fixed.max-pool-size={threads}",
            "--include-classname=.*",
            *(f"--select-class={test.full_name}" for test in batch),
        ]

    def _maven(self, name: str, *arguments: str) -> Job:
        maven = ["./mvnw", "--batch-mode", "--no-transfer-progress", f"--threads={self._cores}"]
        return self._command(name, *maven, "--fail-at-end", "-DskipTests", *arguments)

    def _command(self, name: str, *command: str, in_background: bool = False) -> Job:
        output = self._output / name
        return Job(name, list(command), self._checkout, output, in_background=in_background)
