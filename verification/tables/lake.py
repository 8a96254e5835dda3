"""A Spark session and a cluster that share one SQLite catalog, all in one folder."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

from pyspark.sql import DataFrame, SparkSession

CHECKOUT = Path(__file__).resolve().parents[2]
PERMACODE = str(CHECKOUT / "bin/permacode")
REFUSED_OR_UNSETTLED = (1, 3)
QUICK_START = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=300m"
EXTENSIONS = "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"


class Lake:
    """Spark writes the sources and judges the targets. Permacode's commands run as processes."""

    def __init__(
        self, folder: Path, jars: list[Path], port: int, at_full_speed: bool = False
    ) -> None:
        self.folder = folder
        self.port = port
        self.node_memory = "4g" if at_full_speed else "512m"
        self.address = f"{folder}/catalog.db"
        catalog: dict[str, Any] = {
            "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
            "spark.sql.catalog.lake.type": "jdbc",
            "spark.sql.catalog.lake.uri": f"jdbc:sqlite:{self.address}?busy_timeout=60000",
            "spark.sql.catalog.lake.warehouse": f"{folder}/tables",
            "spark.sql.catalog.lake.cache-enabled": "false",
        }
        settings = folder / "catalogs.properties"
        settings.write_text("".join(f"{key}={value}\n" for key, value in catalog.items()))
        self.environment = os.environ | {"PERMACODE_CATALOGS": str(settings)}
        self.start_cluster()
        self.spark = SparkSession.builder.config(
            map=catalog
            | {
                "spark.master": "local[*]" if at_full_speed else "local[2]",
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
                "spark.driver.extraJavaOptions": "" if at_full_speed else QUICK_START,
                "spark.driver.memory": "4g" if at_full_speed else "1g",
                "spark.permacode.cluster": self.environment["PERMACODE_CLUSTER"],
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
            self.node_memory,
        )
        self.environment["PERMACODE_CLUSTER"] = (cluster / "address").read_text().strip()

    def stop_cluster(self) -> None:
        self.run("cluster", "stop", "--dir", self.folder / "cluster")

    def sql(self, query: str) -> DataFrame:
        return self.spark.sql(query)

    def compact(self, table: str) -> None:
        self.sql(f"""call lake.system.rewrite_data_files('db.{table}',
            options => map('rewrite-all', 'true', 'partial-progress.enabled', 'true'))""")

    def rows(self, query: str) -> list[tuple[Any, ...]]:
        """In a fixed order."""
        return sorted((tuple(row) for row in self.sql(query).collect()), key=repr)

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
