"""A stock client against a gateway with 2 calls and little memory. FlightTest runs this."""

import os
import random
import subprocess
import sys
import tempfile
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from flight_caller import begin, connect, finish, new_dictionary, permacode, report, rows, stream
from pyarrow import flight


class GatewayTest(unittest.TestCase):
    dictionary: str
    client: flight.FlightClient

    @classmethod
    def setUpClass(cls) -> None:
        cls.dictionary = new_dictionary()
        cls.client = connect()
        cls.addClassCleanup(cls.client.close)

    def call(self, op: str, *columns: Any, **fields: Any) -> pa.Table:
        arrays = (c if isinstance(c, pa.Array) else pa.array(c) for c in columns)
        return stream(self.client, arrays, **{"op": op, "dictionary": self.dictionary, **fields})

    def newest(self) -> str:
        return report(self.call("encode"))["version"]


class Values(GatewayTest):
    def assert_values(self, column: pa.Array, expected: list[bytes | None]) -> None:
        codes = self.call("load", column, exact=True)
        self.assertEqual(codes.schema.types, [pa.int64()])
        self.assertEqual(rows(self.call("decode", rows(codes), binary=True)), expected)
        self.assertEqual(rows(self.call("encode", column)), rows(codes))

    def test_get_or_assign_takes_few_rows(self) -> None:
        values = ["assigned", None, "assigned too"]
        codes = rows(self.call("get_or_assign", values, exact=True))
        self.assertEqual(rows(self.call("decode", codes)), values)
        self.assertEqual(rows(self.call("get_or_assign")), [])
        with self.assertRaisesRegex(pa.ArrowInvalid, "up to 32,768 rows"):
            self.call("get_or_assign", ["many"] * 32_769)

    def test_every_kind_of_string_is_its_bytes(self) -> None:
        texts = ["skipped", "007", None, "", " a ", "e\u0301", "\u00e9", "\0", "x" * 65535, "007"]
        expected = [None if text is None else text.encode() for text in texts[1:]]
        strings = [pa.string(), pa.large_string(), pa.string_view()]
        for kind in [*strings, pa.binary(), pa.large_binary(), pa.binary_view()]:
            with self.subTest(kind):
                self.assert_values(pa.array(texts, kind).slice(1), expected)
        self.assert_values(
            pa.array([b"ab", None, b"\xff\0"], pa.binary(2)), [b"ab", None, b"\xff\0"]
        )
        self.assert_values(pa.nulls(3), [None] * 3)

    def test_integers_are_their_decimal_text(self) -> None:
        for name in [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]:
            with self.subTest(name):
                numbers = [np.iinfo(name).min, 0, 7, np.iinfo(name).max]
                column = pa.array([*numbers, None], pa.type_for_alias(name))
                self.assert_values(column, [*(b"%d" % n for n in numbers), None])

    def test_columns_get_the_codes_that_parquet_gives_them(self) -> None:
        one = uuid.UUID("00f1e2d3-c4b5-a697-8879-6a5b4c3d2eff")
        columns = [
            (pa.array([one.bytes], pa.uuid()), str(one).encode()),
            (pa.array([one.bytes], pa.binary(16)), one.bytes),
            (pa.array([b"8 bytes!"], pa.binary(8)), b"8 bytes!"),
            (pa.array([Decimal(-(10**37))], pa.decimal128(38, 0)), b"%d" % -(10**37)),
            (pa.array([2**64 - 1], pa.uint64()), b"%d" % (2**64 - 1)),
        ]
        with tempfile.TemporaryDirectory() as folder:
            for number, (column, value) in enumerate(columns):
                self.assert_values(column, [value])
                pq.write_table(pa.table({"id": column}), f"{folder}/{number}.parquet")
            with tempfile.TemporaryDirectory() as out:
                permacode("encode", self.dictionary, folder, "--out", out, "--codes-only")
                for number, (column, _) in enumerate(columns):
                    from_file = pq.read_table(f"{out}/{number}.parquet")
                    self.assertEqual(rows(from_file), rows(self.call("encode", column)))

    def test_categories_may_be_replaced_or_added_to(self) -> None:
        def categorical(indexes: list[int | None], entries: list[str | None]) -> pa.Array:
            return pa.DictionaryArray.from_arrays(pa.array(indexes, pa.uint8()), entries)

        many: list[str | None] = ["a", "b", None, *map(str, range(200))]
        batches = [
            categorical([1, None, 0], ["a", "b"]),
            categorical([0, 2, 202], many),
            categorical([0, 1], ["c", "a"]),
        ]
        for deltas in (False, True):
            options = pa.ipc.IpcWriteOptions(emit_dictionary_deltas=deltas)
            codes = self.call("load", *batches, options=options)
            self.assertEqual(
                rows(self.call("decode", rows(codes))), ["b", None, "a", "a", None, "199", "c", "a"]
            )

    def test_other_columns_are_refused(self) -> None:
        before = self.newest()
        for column, phrase in [
            (pa.array([1.0]), "floating-point"),
            (pa.array([1.0], pa.float32()).dictionary_encode(), "floating-point"),
            (pa.array([Decimal("1.50")]), "scale of 2"),
            (pa.array([True]), "type Bool"),
            (pa.array([1], pa.timestamp("s")), "type Timestamp"),
            (pa.array([["a"]]), "type List"),
            (pa.array(['"ann"'], pa.json_()), "extension type .arrow.json"),
            (pa.array([bytes(16)], pa.opaque(pa.binary(16), "hugeint", "DuckDB")), "arrow.opaque"),
            (pa.array([None, (0x7F7236AE20C0).to_bytes(8, "little")], pa.binary(8)), "addresses"),
            (pa.array(["a", "x" * 65536]), "Index 1: A value has 65536 bytes"),
        ]:
            with self.subTest(phrase), self.assertRaisesRegex(pa.ArrowInvalid, phrase):
                self.call("load", column)
        with self.assertRaisesRegex(pa.ArrowInvalid, "compressed"):
            self.call("load", ["a"], options=pa.ipc.IpcWriteOptions(compression="zstd"))
        with self.assertRaisesRegex(pa.ArrowInvalid, "2 columns"):
            writer, reader = begin(self.client, op="load", dictionary=self.dictionary)
            writer.begin(pa.schema({"a": pa.string(), "b": pa.string()}))
            finish(writer, reader)
        self.assertEqual(self.newest(), before)

    def test_bytes_that_are_not_text_must_be_asked_for_as_binary(self) -> None:
        codes = rows(self.call("load", [b"a", b"\xc0\xaf"]))
        with self.assertRaisesRegex(pa.ArrowInvalid, 'index 1 is not UTF-8.*"binary"'):
            self.call("decode", codes)

    def test_the_highest_code_keeps_its_bits(self) -> None:
        first = 2**47 - 1
        wide = new_dictionary("--test-first-code", first)
        self.assertEqual(rows(self.call("load", ["a"], dictionary=wide)), [first])
        self.assertEqual(rows(self.call("decode", [first], dictionary=wide)), ["a"])


class Rule(GatewayTest):
    def test_another_spelling_is_refused_until_a_field_settles_it(self) -> None:
        # A kind is advised only if every held value fits it.
        self.dictionary = new_dictionary()
        ids = [str(uuid.uuid5(uuid.NAMESPACE_OID, str(number))) for number in range(50)]
        upper = [each.upper() for each in ids]
        codes = rows(self.call("load", ids))
        with self.assertRaisesRegex(pa.ArrowInvalid, "index 50: .*--as uuid"):
            self.call("load", ids, upper[:1])
        for op in ("load", "encode"):
            self.assertEqual(rows(self.call(op, upper, **{"as": "uuid"})), codes)
            with self.assertRaisesRegex(pa.ArrowInvalid, "index 50.* not a UUID"):
                self.call(op, upper, ["ann"], **{"as": "uuid"})
        self.assertEqual(report(self.call("load", upper, exact=True))["new"], "50")

    def test_invalid_values_get_nulls_up_to_the_share(self) -> None:
        ruled = new_dictionary("--as", "integer", "--null", "0", "--max-invalid", "1%")
        cells = ["007"] * 200_000 + ["ann", "0.0"]
        for op, fields in (("load", {}), ("encode", {"missing": "null"})):
            answer = self.call(op, cells, dictionary=ruled, **fields)
            self.assertEqual(rows(answer), [1] * 200_000 + [None, None])
            self.assertEqual(report(answer)["invalid"], "1")
        with self.assertRaisesRegex(pa.ArrowInvalid, '"ann", at index 200000'):
            self.call("encode", cells, dictionary=ruled)
        with self.assertRaisesRegex(pa.ArrowInvalid, "index 1: .*--max-invalid 50%"):
            self.call("load", ["7", "ann"], dictionary=ruled)

    def test_a_refusal_ends_every_part(self) -> None:
        with ThreadPoolExecutor() as threads:
            good = threads.submit(self.call, "load", ["ann"], id="parts", part=0, parts=2)
            with self.assertRaisesRegex(pa.ArrowInvalid, 'index 1: the value "NULL"'):
                self.call("load", ["bob", "NULL"], id="parts", part=1, parts=2)
            with self.assertRaisesRegex(pa.ArrowInvalid, 'the value "NULL"'):
                good.result()

    def test_a_part_whose_column_is_refused_ends_the_others(self) -> None:
        with ThreadPoolExecutor() as threads:
            good = threads.submit(self.call, "load", ["ann"], id="types", part=0, parts=2)
            with self.assertRaises(pa.ArrowInvalid):
                self.call("load", [1.5], id="types", part=1, parts=2)
            with self.assertRaisesRegex(pa.ArrowInvalid, "Part 1 refused"):
                good.result()

    def test_a_column_of_codes_has_a_mark(self) -> None:
        codes = self.call("load", ["marked"])
        mark = codes.schema.field(0).metadata[b"permacode.mark"].decode()
        self.assertEqual(mark, report(codes)["permacode.mark"])

        def send(op: str, dictionary: str) -> pa.Table:
            writer, reader = begin(self.client, op=op, dictionary=dictionary)
            writer.begin(codes.schema)
            writer.write_table(codes)
            return finish(writer, reader)

        self.assertEqual(rows(send("decode", self.dictionary)), ["marked"])
        with self.assertRaisesRegex(pa.ArrowInvalid, "different dictionaries"):
            send("decode", new_dictionary())
        with self.assertRaisesRegex(pa.ArrowInvalid, "holds codes already"):
            send("load", self.dictionary)

    def decode_table(self, table: pa.Table, dictionary: str) -> pa.Table:
        writer, reader = begin(self.client, op="decode", dictionary=dictionary)
        writer.begin(table.schema)
        writer.write_table(table)
        return finish(writer, reader)

    def test_a_mark_vouches_for_no_later_code(self) -> None:
        both = pa.concat_tables([self.call("load", ["first"]), self.call("load", ["second"])])
        with self.assertRaisesRegex(pa.ArrowInvalid, "Rows were added after it was marked"):
            self.decode_table(both, self.dictionary)
        bare = pa.table({"code": both.column(0)})
        self.assertEqual(rows(self.decode_table(bare, self.dictionary)), ["first", "second"])

    def test_a_mark_in_the_command_vouches_for_no_later_code(self) -> None:
        early, late = self.call("load", ["early"]), self.call("load", ["late"])
        codes = rows(early) + rows(late)
        key = "permacode.mark"
        with self.assertRaisesRegex(pa.ArrowInvalid, "Rows were added after it was marked"):
            self.call("decode", codes, **{key: report(early)[key]})
        decoded = self.call("decode", codes, **{key: report(late)[key]})
        self.assertEqual(rows(decoded), ["early", "late"])

    def test_all_of_a_columns_marks_must_mix_until_it_is_marked_afresh(self) -> None:
        ours = self.call("load", ["recoded"])
        other = new_dictionary()
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "in.txt").write_text("recoded\n")
            permacode("load", other, folder / "in.txt")
            stale = {"permacode.mark.code": report(ours)["permacode.mark"]}
            writer, reader = begin(self.client, op="encode", dictionary=other)
            values = pa.table({"value": ["recoded"]})
            writer.begin(values.schema)
            writer.write_table(values)
            recoded = finish(writer, reader).replace_schema_metadata(stale)
            for dictionary in (self.dictionary, other):
                with self.assertRaisesRegex(pa.ArrowInvalid, "different dictionaries"):
                    self.decode_table(recoded, dictionary)

            file = folder / "recoded.parquet"
            pq.write_table(recoded.append_column("value", values.column(0)), file)
            with self.assertRaises(subprocess.CalledProcessError):
                permacode("bitmap", file, "--column", "code", "--out", folder / "refused")
            permacode("load", other, folder / "in.txt")
            permacode("mark", other, file, "--column", "value", "--out", folder / "out")
            marked = pq.read_table(folder / "out/recoded.parquet").select(["code"])
        self.assertEqual(rows(self.decode_table(marked, other)), ["recoded"])

    def test_a_mark_passes_between_flight_and_the_command_through_parquet(self) -> None:
        other = new_dictionary()
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            pq.write_table(self.call("load", ["marked"]), folder / "flight.parquet")
            with self.assertRaises(subprocess.CalledProcessError):
                permacode("load", other, folder / "flight.parquet")

            pq.write_table(pa.table({"id": ["marked"]}), folder / "in.parquet")
            permacode("load", self.dictionary, folder / "in.parquet", "--out", folder / "out")
            codes = pq.read_table(folder / "out/in.parquet").select(["id_code"])
        writer, reader = begin(self.client, op="decode", dictionary=other)
        with self.assertRaisesRegex(pa.ArrowInvalid, "different dictionaries"):
            writer.begin(codes.schema)
            writer.write_table(codes)
            finish(writer, reader)


class Versions(GatewayTest):
    def test_a_pinned_read_sees_nothing_later(self) -> None:
        first = self.call("load", ["early"])
        later = rows(self.call("load", ["late"]))
        version = int(report(first)["version"])
        found = self.call("encode", ["late", None, "early"], version=version, missing="null")
        self.assertEqual(rows(found), [None, None, *rows(first)])
        self.assertEqual(report(found)["version"], str(version))
        with self.assertRaisesRegex(KeyError, f"index 70001 is not in version {version}"):
            self.call("encode", ["early"] * 70000, [None, "late"], version=version)
        with self.assertRaisesRegex(KeyError, f"Code {later[0]}, at index 1, is not in version"):
            self.call("decode", [None, *later], version=version)

    def test_an_id_is_safe_to_run_again(self) -> None:
        first = self.call("load", ["p", None, "q", "p"], id="again")
        told = report(first)
        self.assertEqual([told[k] for k in ("rows", "nulls", "new")], ["4", "1", "2"])
        second = self.call("load", ["p", None], ["q", "p"], id="again")
        self.assertEqual((rows(second), report(second)), (rows(first), told))
        with self.assertRaisesRegex(KeyError, "another id"):
            self.call("load", ["r"], id="again")
        self.assertEqual(self.newest(), told["version"])

    def test_parts_commit_as_one_version(self) -> None:
        def load(part: int) -> pa.Table:
            return self.call("load", ["both", f"only {part}"], id="parts", part=part, parts=2)

        with ThreadPoolExecutor() as threads:
            left, right = threads.map(load, range(2))
        self.assertEqual(report(left), report(right))
        self.assertEqual((report(left)["new"], rows(left)[0]), ("3", rows(right)[0]))

    def test_a_load_may_have_no_rows_or_want_no_codes(self) -> None:
        empty = report(self.call("load", pa.array([], pa.string())))
        quiet = self.call("load", ["quiet"], want_codes=False)
        self.assertEqual((empty["new"], report(quiet)["new"], len(quiet)), ("0", "1", 0))
        self.assertEqual(rows(self.call("encode", ["quiet"])), [int(empty["size"]) + 1])

    def test_wrong_requests_name_their_cause(self) -> None:
        cases: list[tuple[type[Exception], str, str, Any, dict[str, Any]]] = [
            (KeyError, "nowhere", "load", ["a"], {"dictionary": "nowhere"}),
            (KeyError, "9999", "encode", ["a"], {"version": 9999}),
            (pa.ArrowInvalid, 'no field "verison"', "encode", ["a"], {"verison": 1}),
            (pa.ArrowInvalid, "whole number", "encode", ["a"], {"version": 1.5}),
            (pa.ArrowInvalid, '"op" must be', "delete", ["a"], {}),
            (pa.ArrowInvalid, '"id"', "load", ["a"], {"part": 0, "parts": 2}),
            (pa.ArrowInvalid, "Index 1 is not a code", "decode", [None, 0], {}),
            (pa.ArrowInvalid, "not a code", "decode", pa.array([2**63], pa.uint64()), {}),
            (pa.ArrowInvalid, "column of integers", "decode", ["1"], {}),
            (pa.ArrowInvalid, "floating-point", "decode", [1.0], {}),
        ]
        for error, phrase, op, column, fields in cases:
            with self.subTest(phrase), self.assertRaisesRegex(error, phrase):
                self.call(op, column, **fields)
        with self.assertRaisesRegex(pa.ArrowInvalid, "must be a command"):
            finish(*self.client.do_exchange(flight.FlightDescriptor.for_path("load")))


class BrokenStreams(GatewayTest):
    def half_a_load(self, client: flight.FlightClient) -> tuple[Any, Any]:
        writer, reader = begin(client, op="load", dictionary=self.dictionary, id=self.id())
        batch = pa.record_batch({"id": [f"half of {self.id()}"]})
        writer.begin(batch.schema)
        writer.write_batch(batch)
        return writer, reader

    def assert_nothing_committed(self) -> None:
        """Had the broken load committed, its id could not take another string."""
        time.sleep(0.5)
        loaded = report(self.call("load", [self.id()], id=self.id()))
        self.assertEqual((loaded["new"], loaded["size"]), ("1", loaded["version"]))

    def test_an_exception_closes_the_writer(self) -> None:
        writer, _ = self.half_a_load(self.client)
        with self.assertRaisesRegex(pa.ArrowInvalid, '"commit", so nothing was loaded'), writer:
            raise ZeroDivisionError
        self.assert_nothing_committed()

    def test_cancelled_after_commit_but_before_the_end(self) -> None:
        writer, reader = self.half_a_load(self.client)
        writer.write_metadata(b"commit")
        time.sleep(0.5)
        reader.cancel()
        self.assert_nothing_committed()

    def test_rows_after_commit(self) -> None:
        with self.assertRaisesRegex(pa.ArrowInvalid, 'after "commit"'):
            finish(*self.committed_early())
        self.assert_nothing_committed()

    def committed_early(self) -> tuple[Any, Any]:
        writer, reader = self.half_a_load(self.client)
        writer.write_metadata(b"commit")
        writer.write_batch(pa.record_batch({"id": ["more"]}))
        return writer, reader

    def test_the_client_dies(self) -> None:
        script = f"""
import os, time, pyarrow as pa, flight_caller as f
client = f.connect()
writer, _ = f.begin(client, op="load", dictionary={self.dictionary!r}, id={self.id()!r})
batch = pa.record_batch({{"id": ["half"]}})
writer.begin(batch.schema)
writer.write_batch(batch)
time.sleep(0.5)
os._exit(9)
"""
        died = subprocess.call([sys.executable, "-c", script], cwd=Path(__file__).parent)
        self.assertEqual(died, 9)
        self.assert_nothing_committed()

    def test_a_silent_client_loses_its_turn(self) -> None:
        silent = [self.half_a_load(self.client) for _ in range(2)]
        time.sleep(0.5)
        self.newest()
        for _, reader in silent:
            with self.assertRaisesRegex(flight.FlightTimedOutError, "done_writing"):
                reader.read_all()
        self.assert_nothing_committed()

    def test_a_batch_over_the_limit(self) -> None:
        with self.assertRaisesRegex(pa.ArrowException, "exceeds maximum size"):
            self.call("load", ["half"], ["x" * 60000] * 400, id=self.id())
        self.assert_nothing_committed()


class ManyRows(GatewayTest):
    def test_more_than_the_heap_is_written_before_anything_is_read(self) -> None:
        chance = np.random.default_rng(1)
        numbers = chance.integers(0, 10 ** chance.integers(1, 7, 3_000_000))
        text = pc.utf8_lpad(pa.array(numbers, mask=numbers % 97 == 0).cast(pa.string()), 160, "x")
        sizes = random.Random(1)
        starts = [0]
        while starts[-1] < len(text):
            starts.append(starts[-1] + sizes.choice([0, 1, 1000, 40_000]))
        # Copies, because pyarrow may send all of an array's offsets with an empty slice of it.
        batches = [pa.concat_arrays([text[start:end]]) for start, end in pairwise(starts)]

        before = int(report(self.call("encode"))["size"])
        codes = self.call("load", *batches).column(0).combine_chunks()
        distinct = pc.count_distinct(text).as_py()
        self.assertEqual(pc.min_max(codes).as_py(), {"min": before + 1, "max": before + distinct})
        self.assertTrue(self.call("encode", *batches).column(0).equals(pa.chunked_array([codes])))
        pieces = [codes[start : start + 500_000] for start in range(0, len(codes), 500_000)]
        self.assertTrue(self.call("decode", *pieces).column(0).equals(pa.chunked_array([text])))

    def test_a_few_codes_decode_to_more_than_the_heap(self) -> None:
        values = [os.urandom(65535) for _ in range(600)]
        loaded = rows(self.call("load", *(values[i : i + 50] for i in range(0, 600, 50))))
        writer, reader = begin(self.client, op="decode", dictionary=self.dictionary, binary=True)
        batch = pa.record_batch({"code": loaded * 12})
        writer.begin(batch.schema)
        writer.write_batch(batch)
        writer.done_writing()
        decoded = (value for chunk in reader for value in chunk.data.column(0).to_pylist())
        self.assertTrue(all(a == b for a, b in zip(decoded, values * 12, strict=True)))


if __name__ == "__main__":
    unittest.main()
