# shellcheck shell=bash
# An Iceberg catalog called lake, and three ways to write its table db.events.
EVENTS=iceberg://lake/db.events CODED=iceberg://lake/db.coded
export PERMACODE_CATALOGS=$W/catalogs.properties

keep_tables_in() {
  printf 'spark.sql.catalog.lake.%s\n' type=jdbc "uri=jdbc:sqlite:$W/catalog.db" "warehouse=$1" >catalogs.properties
  export PYICEBERG_CATALOG__LAKE__URI=sqlite:///$W/catalog.db PYICEBERG_CATALOG__LAKE__WAREHOUSE=$1
}
keep_tables_in "file://$W/lake"

# Adds these to the column "value", as labels of the dictionary e, which needs no other program.
add_events() {
  [[ -e events.txt ]] || create e
  printf '%s\n' "$@" >events.txt
  must pc load e events.txt --memory 256m
  must pc export e --out $EVENTS --memory 512m
}

pyiceberg() {
  must "$HOME/.cache/permacode/pyiceberg/bin/python" -W ignore -c "
import os, pyarrow
from pyiceberg.catalog import load_catalog
lake = load_catalog('lake')
lake.create_namespace_if_not_exists('db')
def append(*rows):
    table = pyarrow.Table.from_pylist(list(rows))
    lake.create_table_if_not_exists('db.events', table.schema).append(table)
$1"
}

# Standard input is a PySpark job, whose call of verdict() ends the script.
spark_job() {
  cat >job.py <<'PY'
import logging, os, subprocess, sys
from pyspark.sql import SparkSession
HERE, PORT, CONTROL = os.getcwd(), int(os.environ["PORT"]), bool(os.environ["CONTROL"])
spark = SparkSession.builder.master("local[1]").config(map={
    **dict(line.strip().split("=", 1) for line in open("catalogs.properties")),
    "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.lake.cache-enabled": "false",
    "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions,dev.permacode.spark.SqlFunctions",
    "spark.sql.session.timeZone": "UTC", "spark.sql.shuffle.partitions": 1, "spark.ui.enabled": "false",
    "spark.driver.host": "127.0.0.1", "spark.driver.bindAddress": "127.0.0.1",
    "spark.driver.port": PORT + 20, "spark.blockManager.port": PORT + 22,
    "spark.driver.extraClassPath": os.environ["JARS"],
    "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Djava.io.tmpdir=" + HERE}).getOrCreate()
spark.sparkContext.setLogLevel("OFF")
logging.disable(logging.CRITICAL)
sql = spark.sql
sql("create namespace if not exists lake.db")
sql("use lake.db")

def rows(query): return sorted(tuple(row) for row in sql(query).collect())

def load(memory="512m"):
    """Loads db.events into db.coded. Gives the exit status and the messages."""
    done = subprocess.run([os.environ["PC"], "load", "d", "iceberg://lake/db.events", "--column", "user_id",
        "--out", "iceberg://lake/db.coded", "--memory", memory], text=True, capture_output=True)
    print(done.stderr[:1000], flush=True)
    return done.returncode, done.stderr

def verdict(is_right, fault):
    open("verdict", "w").write("" if is_right else fault)
    sys.exit(0)

PY
  cat >>job.py
  local sqlite=$(find "$ROOT/target/launcher" -name 'sqlite-jdbc*.jar' -print -quit)
  must env "JAVA_HOME=$JAVA_17" "PC=$PC" "JARS=$SPARK_JAR:$ICEBERG_JAR:$sqlite" SPARK_LOCAL_IP=127.0.0.1 "SPARK_LOCAL_DIRS=$W/local" \
    "PYSPARK_PYTHON=$PYTHON" "$PYTHON" job.py
  [[ -s verdict ]] || right
  fault "$(<verdict)"
}
