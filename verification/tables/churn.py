"""Runs are killed and race each other, while the source and the dictionary change."""

import random
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from subprocess import Popen
from threading import Timer

from awkward import MERGE_ON_READ, Job, create
from catalogs import PASSWORD
from judge import (
    check_bitmaps_in,
    check_coded,
    check_counts,
    check_in,
    check_is_its_snapshot,
    expect,
)
from lake import REFUSED_OR_UNSETTLED, Lake
from readers import Reader

JOB = Job("busy", "uid")
LONGEST_RUN_SECONDS = 8


class Churn:
    def __init__(self, lake: Lake, readers: list[Reader], seed: int) -> None:
        self.lake = lake
        self.readers = readers
        self.reads: Counter[str] = Counter()
        self.seed = seed
        self.random = random.Random(seed)
        self.next_id = 3000
        self.dictionary = "busy"
        self.added_columns = 0
        self.erased: dict[str, int] = {}
        create(lake, "busy", 2 + seed % 2, MERGE_ON_READ, ", id % 4 campaign")
        lake.run("create", self.dictionary, "--as", "bytes", "--replicas", 1)

    def commands(self) -> list[list[str]]:
        shared = [
            f"load {self.dictionary} @busy --column uid --out @{JOB.target}",
            f"bitmap @{JOB.target} --by ts_day --by campaign --since all --out @busy_users",
            f"decode {self.dictionary} @{JOB.target} --column uid_code --out @busy_decoded",
        ]
        lines = [
            line + " --on-workers" * bool(self.lake.workers and self.random.randrange(2))
            for line in shared
        ]
        return [
            [*line.split(), "--step-size", "300k", "--rebuild"]
            for line in [*lines, f"export {self.dictionary} --out @busy_labels"]
        ]

    def append(self) -> None:
        """The values hardly compress, so that a run takes several steps."""
        first, self.next_id = self.next_id, self.next_id + 6000
        self.lake.sql(f"""insert into busy (id, uid, ts, campaign)
            select id, concat('u', sha2(cast(if(id % 3 = 0, id, id % 2000) as string), 512)),
            timestamp_seconds(1767225600 + id % 5 * 30000), id % 4
            from range({first}, {self.next_id}, 1, 2)""")

    def delete(self) -> None:
        mode = self.random.choice(["merge-on-read", "copy-on-write"])
        self.lake.sql(f"alter table busy set tblproperties ('write.delete.mode'='{mode}')")
        self.lake.sql(f"delete from busy where id % 53 = {self.random.randrange(53)}")

    def compact(self) -> None:
        self.lake.compact(self.random.choice(["busy", "busy", JOB.target]))

    def evolve(self) -> None:
        self.added_columns += 1
        self.lake.sql(f"alter table busy add column more{self.added_columns} int")
        change = "add" if self.added_columns % 2 else "drop"
        self.lake.sql(f"alter table busy {change} partition field bucket(2, uid)")

    def expire(self) -> None:
        self.lake.sql("call lake.system.expire_snapshots('db.busy', timestamp '2200-01-01')")

    def erase(self) -> None:
        value, code = self.random.choice(
            self.lake.rows("select value, code from busy_labels where value like 'u_'")
        )
        self.erased[value] = code
        (self.lake.folder / "erase.txt").write_text(value + "\n")
        self.lake.run("erase", self.dictionary, "erase.txt", "--confirm", self.dictionary)

    def rename(self) -> None:
        old, self.dictionary = self.dictionary, f"busy{self.random.randrange(10**9)}"
        self.lake.run("rename", old, self.dictionary)

    def highest_code(self) -> int:
        return int(self.lake.report("versions", self.dictionary)[-1]["size"])

    def import_pairs(self) -> None:
        code = self.highest_code() + 10
        (self.lake.folder / "pairs.csv").write_text(f"value,code\nimported{code},{code}\n")
        self.lake.run(
            "import",
            self.dictionary,
            "pairs.csv",
            "--column",
            "value",
            "--code-column",
            "code",
            "--allow-gaps",
        )
        self.lake.run("resume", self.dictionary)

    def restore(self) -> None:
        """The dictionary loses a version that all the tables have."""
        lake, backup = self.lake, f"backup{self.next_id}"
        lake.run("backup", self.dictionary, "--to", backup)
        self.append()
        self.settle()
        lost = self.highest_code()
        lake.run("drop", self.dictionary, "--confirm", self.dictionary)
        lake.run("restore", self.dictionary, "--from", backup, "--replicas", 1)
        lake.run("resume", self.dictionary, "--after", lost)
        load, _, decode, _ = self.commands()
        for words in [load, decode]:
            errors = lake.start(*words[:-1]).communicate()[1]
            expect("--rebuild" in errors, True, f"{words[0]} after lost history: {errors}")

    def play(self, rounds: int) -> None:
        changes: list[Callable[[], None]] = [
            self.delete,
            self.compact,
            self.evolve,
            self.expire,
            self.erase,
            self.rename,
            self.import_pairs,
            self.restore,
        ]
        self.settle()
        for number in range(rounds):
            self.append()
            load, *others = self.commands()
            runs = [
                self.lake.start(*words, "--local")
                for words in [load, self.commands()[0], self.random.choice(others)]
            ]
            change = changes[(self.seed + number) % len(changes)]
            # One worker is killed too, if another is left to redo its batches.
            doomed = [self.lake.workers.pop(0)] if len(self.lake.workers) > 1 else []
            for victim in [*self.random.sample(runs, 2), *doomed]:
                Timer(self.random.uniform(1, LONGEST_RUN_SECONDS), victim.kill).start()
            with ThreadPoolExecutor() as threads:
                reading = threads.submit(self.read_beside, runs)
                change()
                reading.result()
            endings = [(run.communicate()[1].strip(), run.returncode) for run in runs]
            for errors, status in endings:
                expect(
                    status <= 0 or (status in REFUSED_OR_UNSETTLED and "\tat " not in errors),
                    True,
                    errors,
                )
                expect(PASSWORD in errors, False, "a password in a command's errors")
            for worker in doomed:
                worker.wait()
                self.lake.start_worker()
            self.read_once("after")
            self.settle()
            print(
                f"Round {number}, {change.__name__}: right, after {[it[1] for it in endings]}",
                flush=True,
            )
        print("Reads that were right:", dict(self.reads), flush=True)

    def read_beside(self, runs: "list[Popen[str]]") -> None:
        while any(run.poll() is None for run in runs):
            self.read_once("beside")

    def read_once(self, when: str) -> None:
        for reader in self.readers:
            self.reads[f"{reader} {when} runs"] += check_is_its_snapshot(reader, self.lake, JOB)

    def settle(self) -> None:
        lake = self.lake
        for words in self.commands():
            lake.run(*words)
        check_coded(lake, JOB, "busy_labels", self.erased)
        check_counts(
            lake, "busy_users", "busy", "uid", {"ts_day": "to_date(ts)", "campaign": "campaign"}
        )
        for reader in self.readers:
            expect(check_in(reader, lake, JOB, "busy_labels", self.erased), True, str(reader))
            check_bitmaps_in(reader, "busy_users", "campaign", "busy", "uid")
        wanted = lake.rows(
            f"select id, value from {JOB.target} left join busy_labels on uid_code = code"
        )
        expect(
            lake.rows("select id, uid_code_value from busy_decoded"), wanted, "the decoded values"
        )
