"""The package permacode, against a real gateway and a relay that loses answers."""

import os
import unittest
from typing import Any

import flight_caller
import pandas as pd
import permacode
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import flight

USERS = ["ann", None, "bob", "ann"]


class ForgetfulRelay(flight.FlightServerBase):  # type: ignore[misc]
    """Passes each load on, and loses the answers of the first few."""

    def __init__(self, losses: int) -> None:
        super().__init__("grpc://127.0.0.1:0")
        self.losses = losses

    def do_exchange(self, context: Any, descriptor: Any, reader: Any, writer: Any) -> None:
        rows = pa.Table.from_batches([chunk.data for chunk in reader if chunk.data is not None])
        client = flight_caller.connect()
        onward, back = client.do_exchange(descriptor)
        onward.begin(rows.schema)
        onward.write_table(rows)
        answer = flight_caller.finish(onward, back)
        self.losses -= 1
        if self.losses >= 0:
            raise flight.FlightUnavailableError("The answer was lost.")
        writer.begin(answer.schema)
        writer.write_table(answer)


class Package(unittest.TestCase):
    def setUp(self) -> None:
        self.gateway = self.enterContext(permacode.connect(os.environ["FLIGHT"]))
        self.users = self.gateway.dictionary(flight_caller.new_dictionary())

    def test_every_kind_of_table_gets_the_same_codes_and_keeps_its_nulls(self) -> None:
        first = self.users.load(pa.table({"u": USERS}), "u")
        self.assertEqual((first.version, first.size, first.new), (1, 2, 2))
        tables: list[Any] = [
            pa.table({"u": pa.array(USERS, pa.string_view())}),
            pd.DataFrame({"u": USERS}, index=[7, 7, 3, 1]),
            pd.DataFrame({"u": pd.Categorical(USERS)}),
            pl.DataFrame({"u": USERS}),
            pl.DataFrame({"u": USERS}, {"u": pl.Categorical}),
        ]
        for table in tables:
            coded = self.users.encode(table, "u")
            self.assertIs(type(coded.table), type(table))
            self.assertEqual(table.shape, (4, 1))
            self.assertEqual(coded.to_arrow()["u_code"], first.table["u_code"])
            back = self.users.decode(coded.table, "u_code", mark=coded.mark)
            self.assertEqual(pa.table(back)["u_code_value"].to_pylist(), USERS)
            self.assertEqual(len(self.users.encode(table[:0], "u").table), 0)

    def test_long_values_pass_the_limit_on_batches(self) -> None:
        values = [f"{n}-" + "x" * 9_000 for n in range(5_000)]
        coded = self.users.load(pl.DataFrame({"u": values}), "u")
        back = self.users.decode(coded.to_arrow(), "u_code")
        self.assertEqual(back["u_code_value"].to_pylist(), values)

    def test_marks_keep_dictionaries_apart(self) -> None:
        devices = self.gateway.dictionary(flight_caller.new_dictionary())
        devices.load(pa.table({"d": ["phone", "watch"]}), "d")
        coded = self.users.load(pd.DataFrame({"u": USERS}), "u")
        pq.write_table(coded.to_arrow(), "coded.parquet")
        for table in (coded.table[coded.table.u == "bob"], pq.read_table("coded.parquet")):
            self.users.decode(table, "u_code")
            with self.assertRaisesRegex(permacode.Refused, "different dictionaries"):
                devices.decode(table, "u_code", assume_same=True)
            with self.assertRaisesRegex(permacode.Refused, "holds codes already"):
                devices.load(table, "u_code")
        command = ["decode", self.users.name, "coded.parquet", "--column=u_code", "--out=back"]
        self.assertEqual(flight_caller.permacode(*command)["rows"], 4)
        bare = pl.from_pandas(coded.table)
        with self.assertRaisesRegex(permacode.Refused, "no mark"):
            self.users.decode(bare, "u_code")
        back = self.users.decode(bare, "u_code", assume_same=True)
        self.assertEqual(back["u_code_value"].to_list(), USERS)

    def test_a_mistake_is_named_and_commits_nothing(self) -> None:
        with self.assertRaisesRegex(permacode.Refused, "floating"):
            self.users.load(pd.DataFrame({"u": [7, None] * 3_000_000}), "u")
        with self.assertRaisesRegex(permacode.Refused, "no one type"):
            self.users.load(pd.DataFrame({"u": ["ann", 7]}), "u")
        with self.assertRaisesRegex(permacode.Refused, "already"):
            self.users.load(pa.table({"u": USERS, "u_code": USERS}), "u")
        with self.assertRaises(permacode.NotFound):
            self.users.encode(pa.table({"u": USERS}), "u")
        self.assertEqual(self.users.encode(pa.table({"u": USERS}), "u", missing="null").version, 0)

    def test_a_load_whose_answer_is_lost_commits_once(self) -> None:
        table = pa.table({"u": USERS})
        with ForgetfulRelay(losses=3) as relay:
            url = f"grpc://127.0.0.1:{relay.port}"
            impatient = permacode.connect(url, retry_seconds=0).dictionary(self.users.name)
            with self.assertRaises(permacode.OutcomeUnknown) as unknown:
                impatient.load(table, "u")
            again = self.users.load(table, "u", id=unknown.exception.load_id)
            self.assertEqual(again.version, 1)
            patient = permacode.connect(url).dictionary(self.users.name)
            self.assertEqual(patient.load(pa.table({"u": ["eve"]}), "u").version, 2)
        with self.assertRaises(permacode.Unavailable):
            permacode.connect(url, retry_seconds=0.5).dictionary("d").load(table, "u")


if __name__ == "__main__":
    unittest.main()
