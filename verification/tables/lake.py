"""A Spark session and a cluster that share one catalog, all in one folder."""

import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from catalogs import PASSWORD, QUICK_START, Catalog
from pyspark.sql import DataFrame, SparkSession

CHECKOUT = Path(__file__).resolve().parents[2]
PERMACODE = str(CHECKOUT / "bin/permacode")
REFUSED_OR_UNSETTLED = (1, 3)
SOURCE_SNAPSHOT = "permacode.source-snapshot"
EXTENSIONS = "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"


class Lake:
    """Spark writes the sources and judges the targets. Permacode's commands run as processes."""

    def __init__(self, folder: Path, shared: Catalog, jars: list[Path], port: int) -> None:
        self.folder = folder
        self.port = port
        self.catalog = shared
        self.workers: list[subprocess.Popen[str]] = []
        catalog: dict[str, Any] = {
            "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
            "spark.sql.catalog.lake.cache-enabled": "false",
        } | {f"spark.sql.catalog.lake.{key}": value for key, value in shared.spark.items()}
        settings = folder / "catalogs.properties"
        settings.write_text("".join(f"{key}={value}\n" for key, value in catalog.items()))
        self.environment = os.environ | {"PERMACODE_CATALOGS": str(settings)}
        self.start_cluster()
        self.spark = SparkSession.builder.config(
            map=catalog
            | {
                "spark.master": "local[2]",
                "spark.driver.bindAddress": "127.0.0.1",
                "spark.driver.host": "127.0.0.1",
                "spark.ui.enabled": "false",
                "spark.ui.showConsoleProgress": "false",
                "spark.local.dir": f"{folder}/spark",
                "spark.sql.warehouse.dir": f"{folder}/spark",
                "spark.sql.shuffle.partitions": "1",
                "spark.sql.adaptive.enabled": "false",
                "spark.sql.session.timeZone": "UTC",
                "spark.driver.extraClassPath": ":".join(map(str, jars)),
                "spark.driver.extraJavaOptions": QUICK_START,
                "spark.sql.extensions": EXTENSIONS,
            }
        ).getOrCreate()
        self.spark.sparkContext.setLogLevel("OFF")
        self.sql("create namespace if not exists lake.db")
        self.sql("use lake.db")

    def start_cluster(self) -> None:
        cluster = self.folder / "cluster"
        self.run(
            "cluster",
            "start",
            "--dir",
            cluster,
            "--nodes",
            1,
            "--base-port",
            self.port,
            "--node-memory",
            "512m",
        )
        self.environment["PERMACODE_CLUSTER"] = (cluster / "address").read_text().strip()

    def start_worker(self) -> None:
        """It takes the cluster's jobs."""
        log = self.folder / f"worker-{time.monotonic_ns()}.log"
        command = [PERMACODE, "worker", "--root", self.catalog.root, "--memory", "600m"]
        with log.open("w") as output:
            worker = subprocess.Popen(
                command, env=self.environment, text=True, stdout=output, stderr=output
            )
        self.workers.append(worker)
        while "Taking the cluster's work" not in log.read_text():
            assert worker.poll() is None, f"It has ended. See {log}."
            time.sleep(0.1)

    def stop_cluster(self) -> None:
        for worker in self.workers:
            worker.kill()
        self.run("cluster", "stop", "--dir", self.folder / "cluster")
        for log in [*self.folder.glob("worker-*.log"), *self.folder.glob("cluster/**/*.log")]:
            assert PASSWORD not in log.read_text(), f"{log} has a password."

    def sql(self, query: str) -> DataFrame:
        return self.spark.sql(query)

    def compact(self, table: str) -> None:
        self.sql(f"""call lake.system.rewrite_data_files('db.{table}',
            options => map('rewrite-all', 'true', 'partial-progress.enabled', 'true'))""")

    def rows(self, query: str) -> list[tuple[Any, ...]]:
        """In a fixed order."""
        return sorted((tuple(row) for row in self.sql(query).collect()), key=repr)

    def iceberg(self) -> Any:
        """The library's package, in Spark's JVM."""
        assert self.spark._jvm is not None
        return self.spark._jvm.org.apache.iceberg

    def table(self, name: str) -> Any:
        session = self.spark._jsparkSession
        return self.iceberg().spark.Spark3Util.loadIcebergTable(session, f"lake.db.{name}")

    def metadata_of(self, table: str) -> Any:
        current = self.table(table).operations().current()
        return json.loads(self.iceberg().TableMetadataParser.toJson(current))

    def snapshots_of(self, table: str) -> set[int]:
        return {it["snapshot-id"] for it in self.metadata_of(table)["snapshots"]}

    def source_snapshot_of(self, target: str) -> int:
        """What the last commit of ours to its main branch says that it was made from."""
        metadata = self.metadata_of(target)
        by_id = {it["snapshot-id"]: it for it in metadata["snapshots"]}
        snapshot = by_id[metadata["current-snapshot-id"]]
        while SOURCE_SNAPSHOT not in snapshot["summary"]:
            snapshot = by_id[snapshot["parent-snapshot-id"]]
        return int(snapshot["summary"][SOURCE_SNAPSHOT])

    def start(self, *words: object) -> "subprocess.Popen[str]":
        """A word that starts with @ is a table."""
        arguments = [str(word).replace("@", "iceberg://lake/db.") for word in words]
        return subprocess.Popen(
            [PERMACODE, *arguments],
            env=self.environment,
            cwd=self.folder,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )

    def run(self, *words: object) -> str:
        command = self.start(*words)
        out, errors = command.communicate()
        if command.returncode != 0:
            raise AssertionError(f"{words} exited with {command.returncode}: {errors}")
        return out

    def report(self, *words: object) -> Any:
        return json.loads(self.run(*words, "--json"))
