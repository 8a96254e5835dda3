"""Checks of the PySpark wrapper. SparkTest submits them after the example in docs/spark.md."""

import tempfile
import unittest
from typing import Any

from permacode_spark import Dictionary, PermacodeError
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql.functions import udf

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
        as_bytes = users.latest().decode(loaded.frame, "n_code", binary=True).collect()
        self.assertEqual(as_bytes[1].n_code_value, b"1")
        self.assertEqual({row.n_code for row in before.find(numbers, "n").collect()}, {None})
        with self.assertRaisesRegex(Exception, "not in version"):
            before.encode(numbers, "n").collect()
        loaded.unpersist()
        self.assertEqual(users.load_values(numbers, "n", loaded.load_id).version, loaded.version)

    def test_also_and_max_new(self) -> None:
        users = Dictionary(spark, "user_id")
        pairs = spark.createDataFrame([("kim", "lee"), ("lee", None)], ["a", "b"])

        with self.assertRaisesRegex(PermacodeError, "--max-new is 1"):
            users.load(pairs, "a", also={"b": users}, max_new=1)
        loaded = users.load(pairs, "a", also={"b": users}, max_new=2)

        first, second = loaded.frame.collect()
        self.assertEqual((first.b_code, loaded.also[0].nulls), (second.a_code, 1))

    def test_as_and_exact(self) -> None:
        users = Dictionary(spark, "user_id")
        numbers = spark.range(447907287, 447907387, 1, 1)
        floats = numbers.selectExpr("id || '.0' AS id")
        codes = users.load(numbers, "id").frame.select("id_code").collect()

        # Other checks load names here, and then no kind fits, so the advice varies.
        with self.assertRaisesRegex(PermacodeError, "as a float .* one id could get two codes"):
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
    """What only Python has."""

    def setUp(self) -> None:
        users = Dictionary(spark, "user_id")
        self.values = [f"{name} {self.id()}" for name in ("first", "second")]
        first, second = (
            users.load(spark.sql(f"SELECT '{value}' AS id"), "id").frame.drop("id")
            for value in self.values
        )
        self.codes = first.union(second)
        self.snapshot = users.latest()
        self.folder = self.enterContext(tempfile.TemporaryDirectory())

    def decoded(self, codes: DataFrame) -> list[str]:
        return sorted(row.id_code_value for row in self.snapshot.decode(codes, "id_code").collect())

    def copied(self, codes: DataFrame) -> DataFrame:
        codes.write.mode("overwrite").parquet(self.folder + "/copy")
        return spark.read.parquet(self.folder + "/copy")

    def test_what_a_function_returns_needs_a_vouch(self) -> None:
        codes = self.codes.mapInArrow(lambda batches: batches, self.codes.schema)

        with self.assertRaisesRegex(Exception, r"through MapInArrow.*snapshot\.vouch"):
            self.decoded(codes)
        with self.assertRaisesRegex(Exception, "vouches for no code"):
            self.decoded(self.copied(codes))
        vouched = self.snapshot.vouch(codes, "id_code")
        self.assertEqual(self.decoded(vouched), self.values)
        self.assertEqual(self.decoded(self.copied(vouched)), self.values)

    def test_a_function_that_drops_a_mark_is_a_refusal(self) -> None:
        self.codes.write.parquet(self.folder + "/hour")
        table = spark.read.schema("id_code long").parquet(self.folder + "/hour")
        copy = self.copied(table.mapInArrow(lambda batches: batches, table.schema))

        with self.assertRaisesRegex(Exception, "has no mark"):
            self.decoded(copy)

    def test_a_udf_beside_the_codes_needs_none(self) -> None:
        is_code = udf(lambda code: code > 0, "boolean")

        self.assertEqual(self.decoded(self.codes.where(is_code("id_code"))), self.values)


if __name__ == "__main__":
    unittest.main()
