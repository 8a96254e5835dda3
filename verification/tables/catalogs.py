"""The catalogs that the engines and the commands can share, each with the servers that it needs."""

import os
import socket
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
QUICK_START = "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=300m"
PASSWORD = "not-to-be-printed"
REGION = "us-east-1"


@dataclass(frozen=True)
class Catalog:
    """Each engine's settings. The commands read Spark's, and a worker's root holds the tables."""

    spark: dict[str, str]
    pyiceberg: dict[str, str]
    trino: dict[str, str]
    root: str


def in_database(folder: Path, jdbc: str, driver: str, alchemy: str) -> Catalog:
    (folder / "tables").mkdir()
    return Catalog(
        {"type": "jdbc", "uri": jdbc, "warehouse": f"file://{folder}/tables"},
        {"type": "sql", "uri": alchemy},
        {
            "iceberg.catalog.type": "jdbc",
            "iceberg.jdbc-catalog.catalog-name": "lake",
            "iceberg.jdbc-catalog.driver-class": driver,
            "iceberg.jdbc-catalog.connection-url": jdbc,
            "iceberg.jdbc-catalog.default-warehouse-dir": "local:///unused",
            "iceberg.jdbc-catalog.schema-version": "V0",
            "fs.local.enabled": "true",
            "local.location": "/",
        },
        f"{folder}/tables",
    )


def in_sqlite(folder: Path) -> Catalog:
    file = folder / "catalog.db"
    jdbc = f"jdbc:sqlite:{file}?busy_timeout=60000"
    return in_database(folder, jdbc, "org.sqlite.JDBC", f"sqlite:///{file}")


def in_postgres(folder: Path, port: int, servers: ExitStack) -> Catalog:
    [initdb, *_] = Path("/usr/lib/postgresql").glob("*/bin/initdb")
    home = folder / "postgres"
    home.mkdir()
    home.chmod(0o777)
    folder.chmod(0o755)
    (home / "password").write_text(PASSWORD)
    # PostgreSQL refuses to run as root.
    user = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"] * (os.getuid() == 0)

    def run(program: str, *words: str) -> None:
        command = [*user, str(initdb.with_name(program)), "-D", "data", *words]
        subprocess.run(command, cwd=home, check=True, stdout=subprocess.DEVNULL)

    run("initdb", "--no-sync", "-U", "lake", "-A", "scram-sha-256", "--pwfile=password")
    run("pg_ctl", "start", "-l", "server.log", "-o", f"-F -h 127.0.0.1 -k '' -p {port}")
    servers.callback(run, "pg_ctl", "stop", "-m", "immediate")
    address = f"127.0.0.1:{port}/postgres"
    jdbc = f"jdbc:postgresql://{address}?user=lake&password={PASSWORD}"
    alchemy = f"postgresql+psycopg2://lake:{PASSWORD}@{address}"
    return in_database(folder, jdbc, "org.postgresql.Driver", alchemy)


def over_rest(folder: Path, port: int, java: Path, class_path: str, servers: ExitStack) -> Catalog:
    """The files are in MinIO, and only the catalog has keys of its own. It takes two ports."""
    uri, store = (f"http://127.0.0.1:{it}" for it in [port, port + 1])
    environment = os.environ | {
        "MINIO_ROOT_USER": "catalog",
        "MINIO_ROOT_PASSWORD": PASSWORD,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "AWS_ACCESS_KEY_ID": "catalog",
        "AWS_SECRET_ACCESS_KEY": PASSWORD,
        "AWS_REGION": REGION,
    }

    def serve(name: str, port: int, *command: object) -> None:
        log = folder / f"{name}.log"
        with log.open("w") as output:
            server = subprocess.Popen(
                list(map(str, command)), env=environment, stdout=output, stderr=output
            )
        servers.callback(server.kill)
        while not is_open(port):
            assert server.poll() is None, f"It has ended. See {log}."
            time.sleep(0.1)

    minio = Path.home() / ".cache/permacode/minio/bin/minio"
    address = f"127.0.0.1:{port + 1}"
    serve("minio", port + 1, minio, "server", "--address", address, folder / "minio")
    program = ["-cp", class_path, HERE / "rest/VendingCatalog.java"]
    arguments = [port, folder / "catalog.db", store]
    serve("rest", port, java, *QUICK_START.split(), "-Xmx512m", *program, *arguments)
    both = {"type": "rest", "uri": uri, "s3.endpoint": store}
    return Catalog(
        both
        | {
            "io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
            "s3.path-style-access": "true",
            "client.region": REGION,
        },
        both | {"s3.region": REGION},
        {
            "iceberg.catalog.type": "rest",
            "iceberg.rest-catalog.uri": uri,
            "iceberg.rest-catalog.vended-credentials-enabled": "true",
            "fs.s3.enabled": "true",
            "s3.endpoint": store,
            "s3.region": REGION,
            "s3.path-style-access": "true",
        },
        "s3://lake/tables",
    )


def is_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
