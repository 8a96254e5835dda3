"""The runner loses no class, hides no failure, and never overfills the machine."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path
from xml.etree import ElementTree

from changes import CORE_SECONDS_FOR_EACH_CORE, Changes
from host import stolen_share
from jobs import Job, Scheduler
from modules import CLASS_PATH_FILE, Module
from plan import batches
from report import Report
from times import Times

EVENTS = """<e:events xmlns="core" xmlns:e="events">
<e:started id="1" name="A" time="2026-01-01T00:00:00Z"><metadata>
  <uniqueId>[engine:e]/[class:dev.permacode.ATest]</uniqueId><type>CONTAINER</type>
</metadata></e:started>
<e:started id="2" name="b()" time="2026-01-01T00:00:02Z"><metadata>
  <uniqueId>[engine:e]/[class:dev.permacode.ATest]/[method:b()]</uniqueId><type>TEST</type>
</metadata></e:started>
<e:finished id="2" time="2026-01-01T00:00:05Z"><result status="{test}">why</result></e:finished>
<e:finished id="1" time="2026-01-01T00:00:06Z"><result status="{whole}"/></e:finished>
</e:events>"""


def events(test: str = "SUCCESSFUL", whole: str = "SUCCESSFUL") -> str:
    return EVENTS.format(test=test, whole=whole)


class RunnerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def job(self, name: str, script: str, cores: int = 1, seconds: float = 1) -> Job:
        return Job(name, ["sh", "-c", script], self.folder, self.folder / name, cores, seconds)

    def junit(self, name: str, report: str | None, status: int) -> Job:
        job = self.job(name, f"exit {status}")
        job.classes = {"dev.permacode.ATest": "ATest"}
        job.output.mkdir()
        if report is not None:
            (job.output / "open-test-report.xml").write_text(report)
        return job

    def run_jobs(self, *jobs: Job, cores: int = 2) -> tuple[bool, str]:
        report = Report()
        scheduler = Scheduler(cores, report.note)
        scheduler.add(jobs)
        with contextlib.redirect_stdout(io.StringIO()) as printed:
            scheduler.run()
            passed = report.finish(scheduler.jobs, 0, self.folder / "times")
        return passed, printed.getvalue()

    def module(self, sources: dict[str, str], settings: str = "") -> Module:
        folder = self.folder / "m"
        for name, text in sources.items():
            for file in (f"target/test-classes/{name}.class", f"src/test/java/{name}.java"):
                (folder / file).parent.mkdir(parents=True, exist_ok=True)
                (folder / file).write_text(text)
        (folder / CLASS_PATH_FILE).write_text("/repository/org/junit/junit.jar")
        project = f"""<project><build><directory>{folder}/target</directory><plugins><plugin>
            <artifactId>maven-surefire-plugin</artifactId><executions><execution>
            <configuration>{settings}</configuration>
            </execution></executions></plugin></plugins></build></project>"""
        return Module(self.folder, ElementTree.fromstring(project))

    def test_skips_pass_and_each_class_is_timed_with_its_preparations(self) -> None:
        passed, out = self.run_jobs(
            self.junit("a", events(), 0), self.junit("b", events("ABORTED"), 0)
        )
        self.assertTrue(passed)
        self.assertIn("6.0  ATest", out)
        self.assertTrue(out.endswith("\n1 passed, 0 failed, 1 skipped\n"), out)

    def test_any_kind_of_failure_fails_the_run_and_names_its_log(self) -> None:
        for job in (
            self.job("linter", "exit 1"),
            self.job("killed", "kill -9 $$"),
            self.junit("assertion", events("FAILED"), 1),
            self.junit("after-all", events(whole="ERRORED"), 1),
            self.junit("bad-status", events(), 1),
            self.junit("early-exit", events()[:-20], 0),
            self.junit("no-report", None, 0),
        ):
            with self.subTest(job.name):
                passed, out = self.run_jobs(job, self.job("sound", "true"))
                self.assertFalse(passed)
                self.assertIn(f"Log: {job.log}", out)
                self.assertRegex(out, r"\n\d passed, 1 failed, 0 skipped\n$")

    def test_the_longest_goes_first_and_one_too_wide_for_the_machine_runs_alone(self) -> None:
        def job(name: str, cores: int, seconds: float) -> Job:
            return self.job(name, f"echo {name} >>order; echo {name} >>order", cores, seconds)

        first, waiting = job("first", 1, 9), job("waiting", 2, 7)
        waiting.after = first
        self.run_jobs(job("last", 1, 0), first, waiting, job("wide", 5, 5))
        order = (self.folder / "order").read_text().split()
        self.assertEqual(order[::2], ["first", "waiting", "wide", "last"])
        self.assertEqual(order[::2], order[1::2])

    def test_in_turns_the_background_waits_for_all_of_the_foreground(self) -> None:
        first, second = self.job("first", "true", seconds=2), self.job("second", "touch ended")
        second.after = first
        background = self.job("background", "test -e ended")
        background.in_background = True
        scheduler = Scheduler(4, lambda _: None, in_turns=True)
        scheduler.add([background, first, second])
        scheduler.run()
        self.assertEqual([job.status for job in scheduler.jobs], [0, 0, 0])
        self.assertGreater(background.started or 0, second.started or 0)

    def test_steal_counts_against_busy_time_unless_it_is_slight(self) -> None:
        statistics = self.folder / "stat"
        for steal, share in ((100, 0.5), (10, 0)):
            statistics.write_text(f"cpu  60 20 20 900 50 0 0 {steal} 0 0\ncpu0 1 1 1 1 1 1 1 1\n")
            self.assertEqual(stolen_share(statistics), share)

    def test_stopping_ends_a_process_that_a_job_left_behind(self) -> None:
        scheduler = Scheduler(1, lambda _: None)
        scheduler.add([self.job("leaves", "setsid sleep 1000 & echo $! >pid")])
        scheduler.run()
        process = Path("/proc", (self.folder / "pid").read_text().strip())
        self.assertTrue(process.exists())
        scheduler.stop()
        self.assertFalse(process.exists())

    def test_every_class_that_surefire_would_run_is_in_one_batch(self) -> None:
        tests = [f"p/A{number}Test" for number in range(20)] + ["p/TestB", "p/CTests"]
        module = self.module(dict.fromkeys([*tests, "p/Helper", "p/A1Test$InnerTest"], ""))
        made = list(batches(module.test_classes, Times({"p.TestB": 1000})))
        self.assertEqual([test.name for test in made[0]], ["p.TestB"])
        self.assertCountEqual([it.name.replace(".", "/") for batch in made for it in batch], tests)

    def test_a_setting_that_would_be_ignored_is_refused(self) -> None:
        module = self.module({"ATest": ""}, "<environmentVariables/>")
        with self.assertRaisesRegex(SystemExit, "environmentVariables"):
            list(module.test_classes)

    def test_a_change_chooses_the_nearest_tests_and_names_those_left_out(self) -> None:
        sources = {"p/EditedTest": "", "p/NearTest": "", "q/FarTest": "", "q/UserTest": "p.Thing"}
        module = self.module(sources)
        files = ["src/main/java/p/Thing.java", "src/test/java/p/EditedTest.java"]
        changes = Changes(self.folder, [module.folder / file for file in files])
        third = CORE_SECONDS_FOR_EACH_CORE // 3
        times = Times({test.name: third for test in module.test_classes})
        chosen, left_out = changes.choose(module.test_classes, times, cores=1)
        self.assertEqual([it.name for it in chosen], ["p.EditedTest", "q.UserTest", "p.NearTest"])
        self.assertEqual([it.name for it in left_out], ["q.FarTest"])
        unrelated = Changes(self.folder, [self.folder / "other/src/main/java/r/Thing.java"])
        self.assertEqual(unrelated.choose(module.test_classes, Times(), cores=1), ([], []))
