"""Checks of the PySpark wrapper. SparkTest submits them after the example in docs/spark.md."""

import tempfile
import unittest
from typing import Any

from permacode_spark import Dictionary, PermacodeError
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql.streaming.readwriter import DataStreamWriter

spark = SparkSession.builder.getOrCreate()


class WrapperChecks(unittest.TestCase):
    def test_load_and_pinned_reads(self) -> None:
        users = Dictionary(spark, "user_id")
        before = users.latest()
        numbers = spark.range(0, 1000, 1, 9).selectExpr("nullif(id % 100, 0) AS n")

        loaded = users.load(numbers, "n")

        self.assertEqual((loaded.rows, loaded.nulls, loaded.new), (1000, 10, 99))
        self.assertIn("rows=1000, nulls=10, invalid=0, new=99", repr(loaded))
        self.assertEqual((loaded.version, loaded.size), (before.version + 1, before.size + 99))
        self.assertEqual(loaded.frame.collect(), users.latest().encode(numbers, "n").collect())
        decoded = users.latest().decode(loaded.frame, "n_code").collect()
        self.assertEqual([row.n_code_value for row in decoded[:3]], [None, "1", "2"])
        self.assertEqual({row.n_code for row in before.find(numbers, "n").collect()}, {None})
        with self.assertRaisesRegex(Exception, "not in version"):
            before.encode(numbers, "n").collect()
        loaded.unpersist()
        self.assertEqual(users.load_values(numbers, "n", loaded.load_id).version, loaded.version)

    def test_as_and_exact(self) -> None:
        users = Dictionary(spark, "user_id")
        numbers = spark.range(447907287, 447907387, 1, 1)
        floats = numbers.selectExpr("id || '.0' AS id")
        codes = users.load(numbers, "id").frame.select("id_code").collect()

        with self.assertRaisesRegex(PermacodeError, "--as integer"):
            users.load(floats, "id")
        for frame in (
            users.load(floats, "id", as_="integer").frame,
            users.latest().encode(floats, "id", as_="integer"),
            users.latest().find(floats, "id", as_="integer"),
        ):
            self.assertEqual(frame.select("id_code").collect(), codes)
        self.assertEqual(users.load_values(floats, "id", "as", as_="integer").new, 0)
        self.assertEqual(users.load_values(floats, "id", "exact", exact=True).new, 100)
        self.assertEqual(users.load(floats, "id", exact=True).new, 0)
        with self.assertRaisesRegex(PermacodeError, "uuid, integer"):
            users.load(floats, "id", as_="float")

    def test_errors_have_a_kind_and_a_sentence(self) -> None:
        with self.assertRaisesRegex(PermacodeError, "^Column 'x' is double") as refusal:
            Dictionary(spark, "user_id").load(spark.sql("SELECT 1.5D AS x"), "x")
        self.assertEqual(refusal.exception.kind, "INVALID")
        with self.assertRaises(PermacodeError) as refusal:
            Dictionary(spark, "typo")
        self.assertEqual(refusal.exception.kind, "NOT_FOUND")
        frame = spark.range(1)
        expression: Any = frame.id
        with self.assertRaisesRegex(PermacodeError, "column's name"):
            Dictionary(spark, "user_id").load(frame, expression)


class MarkChecks(unittest.TestCase):
    """What only Python has, or what a test in Java can't call in every Spark."""

    def setUp(self) -> None:
        users = Dictionary(spark, "user_id")
        self.first, self.second = (
            users.load(spark.sql(f"SELECT '{name} {self.id()}' AS id"), "id").frame.drop("id")
            for name in ("first", "second")
        )
        self.folder = self.enterContext(tempfile.TemporaryDirectory())
        self.copy = self.folder + "/copy"

    def stream_of(self, name: str, *hours: DataFrame) -> DataStreamWriter:
        for number, hour in enumerate(hours):
            hour.write.parquet(f"{self.folder}/{name}/hour={number}")
        rows = spark.readStream.schema(self.first.schema).parquet(f"{self.folder}/{name}")
        progress = f"{self.folder}/{name}-progress"
        return rows.writeStream.option("checkpointLocation", progress).trigger(availableNow=True)

    def assert_copy_has_the_later_mark(self) -> None:
        written = spark.read.parquet(self.copy).schema["id_code"].metadata
        self.assertEqual(written, self.second.schema["id_code"].metadata)

    def test_a_function_keeps_the_marks_of_all_of_a_union(self) -> None:
        both = self.first.union(self.second)
        both.mapInArrow(lambda batches: batches, both.schema).write.parquet(self.copy)
        self.assert_copy_has_the_later_mark()

    def test_a_function_keeps_a_mark_that_is_only_in_footers(self) -> None:
        self.second.write.parquet(self.folder + "/hour")
        table = spark.read.schema("id_code long").parquet(self.folder + "/hour")
        table.mapInArrow(lambda batches: batches, table.schema).write.parquet(self.copy)
        # As KnownIssue.expectFailure does: only this check may fail, and it must.
        with self.assertRaises(AssertionError, msg="The issue is gone. Unmark its test."):
            self.assert_copy_has_the_later_mark()
        self.skipTest("Known issue checkpoint-hides-marks")

    def test_a_batch_is_written_with_the_mark_of_its_files(self) -> None:
        stream = self.stream_of("days", self.first, self.second)
        query = stream.foreachBatch(lambda batch, _: batch.write.parquet(self.copy)).start()
        query.awaitTermination()
        self.assert_copy_has_the_later_mark()

    def test_a_stream_gives_no_file_the_mark_of_another_dictionary(self) -> None:
        foreign = self.first.withMetadata("id_code", {"permacode.mark": "00000000000000ab:1:0"})
        foreign = spark.createDataFrame([(1,)], foreign.schema)
        self.stream_of("sound", self.first, self.second).start(self.copy).awaitTermination()
        mixed = self.stream_of("mixed", self.first, foreign).start(self.folder + "/other")
        with self.assertRaisesRegex(Exception, "different dictionaries.*foreachBatch"):
            mixed.awaitTermination()


if __name__ == "__main__":
    unittest.main()
