"""The package permacode, against real gateways, and relays that lose answers and connections."""

import multiprocessing
import os
import socket
import socketserver
import time
import unittest
from contextlib import suppress
from itertools import cycle
from math import inf
from pickle import dumps, loads
from threading import Thread
from typing import Any
from unittest.mock import patch
from uuid import UUID

import flight_caller
import numpy as np
import pandas as pd
import permacode
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import flight

USERS = ["ann", None, "bob", "ann"]


class LateDenier(flight.FlightServerBase):  # type: ignore[misc]
    """Takes all of a load's rows, and then finds that its credential has expired."""

    def do_exchange(self, context: Any, descriptor: Any, reader: Any, writer: Any) -> None:
        for _ in reader:
            pass
        raise flight.FlightUnauthorizedError("The credential has expired.")


class ForgetfulRelay(flight.FlightServerBase):  # type: ignore[misc]
    """Passes each load on, and loses the answers of the first few."""

    def __init__(self, losses: int, seconds_to_lose: float = 0) -> None:
        super().__init__("grpc://127.0.0.1:0")
        self.losses = losses
        self.seconds_to_lose = seconds_to_lose

    def do_exchange(self, context: Any, descriptor: Any, reader: Any, writer: Any) -> None:
        rows = pa.Table.from_batches([chunk.data for chunk in reader if chunk.data is not None])
        client = flight_caller.connect()
        onward, back = client.do_exchange(descriptor)
        onward.begin(rows.schema)
        onward.write_table(rows)
        answer = flight_caller.finish(onward, back)
        self.losses -= 1
        if self.losses >= 0:
            time.sleep(self.seconds_to_lose)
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
            pa.table(pl.DataFrame({"u": USERS}, {"u": pl.Categorical})),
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

    def test_an_index_is_saved_unless_it_only_numbers_the_rows(self) -> None:
        table = pd.DataFrame({"u": USERS, "site": list("abcd"), "event": [5, 6, 7, 8]})
        for indexed in (
            table.set_index("event"),
            table.set_index(["site", "event"]),
            table.set_index("site", drop=False),
            table.set_index("site").rename_axis(None),
        ):
            saved = self.users.load(indexed, "u").to_arrow()
            self.assertEqual(saved.num_columns, indexed.shape[1] + indexed.index.nlevels + 1)
            self.assertEqual(saved.to_pandas().index.tolist(), indexed.index.tolist())
        saved = self.users.load(table.iloc[[3, 0, 1]], "u").to_arrow()
        self.assertEqual(saved.column_names, [*table.columns, "u_code"])
        with self.assertRaisesRegex(permacode.Refused, "reset_index"):
            self.users.load(table.set_axis([1, 2, 3, "all"]), "u").to_arrow()

    def test_a_gateway_that_is_away_is_dialled_as_often_as_a_call_is_tried(self) -> None:
        table = pa.table({"u": USERS})
        balancer = self.enterContext(Balancer([os.environ["FLIGHT"]]))
        # Left to itself, gRPC would take many minutes for so many.
        balancer.hang_ups = 25
        with patch("permacode._calls._LONGEST_PAUSE_SECONDS", 0.1):
            users = self.enterContext(permacode.connect(balancer.url)).dictionary(self.users.name)
            self.assertEqual(users.load(table, "u").version, 1)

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

    def test_fixed_bytes_of_numpy_are_never_cut_at_a_zero(self) -> None:
        table = pd.DataFrame({"u": ["ann", "bob"]})
        for ids in [b"a\0b", b"a\0c"], [b"abc", b"ab\0"]:
            table["raw"] = np.array(ids, "S3")
            with self.assertRaisesRegex(permacode.Refused, "zero"):
                self.users.load(table, "raw")
            coded = self.users.encode(table, "u", missing="null")
            self.assertEqual(coded.version, 0)
            with self.assertRaisesRegex(permacode.Refused, "zero"):
                coded.to_arrow()
        table["raw"] = np.array([b"abc", b"abd"], "S3")
        self.assertEqual(self.users.load(table, "raw").new, 2)

    def test_what_cannot_be_sent_is_refused(self) -> None:
        for cells in pd.Series(["\ud83d"], dtype=object), pd.Series([1, 0], dtype="Sparse[int]"):
            with self.assertRaises(permacode.Refused):
                self.users.load(pd.DataFrame({"u": cells}), "u")

    def test_a_forked_process_is_refused_and_leaves_the_connection_alone(self) -> None:
        table = pa.table({"u": USERS})
        self.users.load(table, "u")

        def child() -> None:
            with self.assertRaisesRegex(permacode.Refused, "spawn"):
                self.users.load(table, "u")
            with self.assertRaisesRegex(permacode.Refused, "spawn"):
                permacode.connect(os.environ["FLIGHT"])
            self.gateway.close()

        process = multiprocessing.get_context("fork").Process(target=child, daemon=True)
        process.start()
        process.join(60)
        self.assertEqual(process.exitcode, 0)
        self.assertEqual(self.users.encode(table, "u").version, 1)

    def test_a_call_on_a_silent_connection_is_made_again(self) -> None:
        table = pa.table({"u": USERS})
        balancer = self.enterContext(Balancer([os.environ["FLIGHT"]]))
        with patch("permacode._calls._SILENCE_MILLIS", 2_000):
            users = self.enterContext(permacode.connect(balancer.url)).dictionary(self.users.name)
        loaded = users.load(table, "u")
        balancer.silenced = set(balancer.sources)
        self.assertEqual(users.encode(table, "u").table, loaded.table)

    def test_a_call_that_has_run_for_long_is_still_tried_again(self) -> None:
        with ForgetfulRelay(losses=1, seconds_to_lose=5) as relay:
            gateway = permacode.connect(f"grpc://127.0.0.1:{relay.port}", retry_seconds=5)
            loaded = gateway.dictionary(self.users.name).load(pa.table({"u": USERS}), "u")
        self.assertEqual(loaded.version, 1)

    def test_a_denial_is_a_refusal_whatever_its_words(self) -> None:
        with LateDenier("grpc://127.0.0.1:0") as gateway, self.assertRaises(permacode.Denied):
            users = permacode.connect(f"grpc://127.0.0.1:{gateway.port}").dictionary("d")
            users.load(pa.table({"u": USERS}), "u")

    def test_get_or_assign_gives_new_values_codes_and_known_ones_no_version(self) -> None:
        first = self.users.get_or_assign(pd.DataFrame({"u": USERS}), "u")
        again = self.users.get_or_assign(pl.DataFrame({"u": USERS}), "u")
        self.assertEqual((first.version, again.version, again.size), (1, 1, 2))
        self.assertEqual(first.to_arrow()["u_code"], again.to_arrow()["u_code"])
        self.assertEqual(self.users.decode(first.to_arrow(), "u_code")[2].to_pylist(), USERS)
        self.assertEqual(len(self.users.get_or_assign(pa.table({"u": USERS})[:0], "u").table), 0)
        with self.assertRaisesRegex(permacode.Refused, "make it a load"):
            self.users.get_or_assign(pa.table({"u": np.arange(2_000_000)}), "u")

    def test_get_or_assign_takes_a_table_of_many_chunks(self) -> None:
        table = pa.concat_tables(pa.table({"u": [f"user{n}"]}) for n in range(100))
        self.assertEqual(self.users.get_or_assign(table, "u").size, 100)

    def test_a_stream_may_have_invalid_ids_become_nulls(self) -> None:
        table = pa.table({"u": ["junk", "007"]})
        with self.assertRaisesRegex(permacode.Refused, "1 of 2 rows"):
            self.users.get_or_assign(table, "u", kind="integer")
        coded = self.users.get_or_assign(table, "u", kind="integer", invalid="null")
        self.assertEqual((coded.invalid, coded.table["u_code"].to_pylist()), (1, [None, 1]))

    def test_so_may_values_that_are_too_long(self) -> None:
        plain = pa.array(["7" * 65536, "7", "7" * 65536])
        for column in plain, plain.dictionary_encode():
            table = pa.table({"u": column})
            with self.assertRaisesRegex(permacode.Refused, "65536 bytes"):
                self.users.get_or_assign(table, "u", kind="integer")
            for coded in (
                self.users.get_or_assign(table, "u", kind="integer", invalid="null"),
                self.users.encode(table, "u", kind="integer", missing="null"),
            ):
                codes = coded.table["u_code"].to_pylist()
                self.assertEqual((coded.invalid, codes), (2, [None, 1, None]))

    def test_a_get_or_assign_whose_answer_is_lost_is_repeated(self) -> None:
        table = pa.table({"u": USERS})
        with ForgetfulRelay(losses=2) as relay:
            url = f"grpc://127.0.0.1:{relay.port}"
            impatient = permacode.connect(url, retry_seconds=0).dictionary(self.users.name)
            with self.assertRaisesRegex(permacode.OutcomeUnknown, "Call again"):
                impatient.get_or_assign(table, "u")
            coded = permacode.connect(url).dictionary(self.users.name).get_or_assign(table, "u")
        self.assertEqual((coded.version, coded.size), (1, 2))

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


class Marks(unittest.TestCase):
    """Two dictionaries have the same codes, for different people."""

    names = tuple(f"user{n}" for n in range(50))

    def setUp(self) -> None:
        gateway = self.enterContext(permacode.connect(os.environ["FLIGHT"]))
        self.users, self.others = (gateway.dictionary(flight_caller.new_dictionary()) for _ in "ab")
        self.rows = {"u": self.names, "n": range(50)}
        self.other_rows = {"u": [f"other{n}" for n in range(50)], "n": range(50)}

    def assert_refused(self, table: Any) -> None:
        with self.assertRaisesRegex(permacode.Refused, "assume_same|different dictionaries"):
            self.users.decode(table, "u_code")

    def decoded(self, table: Any, **options: Any) -> tuple[str, ...]:
        values = self.users.decode(table, "u_code", **options)["u_code_value"]
        return tuple(pa.array(values).to_pylist())

    def test_in_pandas_a_mark_does_not_stay_with_the_name(self) -> None:
        hour = self.users.load(pd.DataFrame(self.rows), "u")
        ours = hour.table.drop(columns="u")
        theirs = self.others.load(pd.DataFrame(self.other_rows), "u").table.u_code
        moved = ours.assign(x=theirs).drop(columns="u_code").rename(columns={"x": "u_code"})
        back = self.others.decode(moved, "u_code")
        self.assertEqual(back.u_code_value.tolist(), self.other_rows["u"])
        patched = ours.copy()
        patched.loc[10:, "u_code"] = theirs[10:]
        for table in (
            moved,
            patched,
            ours.assign(u_code=theirs.to_numpy()),
            ours.assign(u_code=ours.u_code.where(ours.n < 9).fillna(theirs)),
            ours.assign(u_code=ours.u_code.shift(1, fill_value=1)),
            ours.assign(u_code=51 - ours.u_code),
            pd.concat([ours, moved]),
            ours[ours.u_code < 4].assign(n=0).groupby("n").sum(),
            ours[:9].merge(moved, on="u_code", how="outer"),
        ):
            self.assert_refused(table)
        hour.table["u_code"] = theirs.to_numpy()
        with self.assertRaisesRegex(permacode.Refused, "were changed"):
            hour.to_arrow()

    def test_in_pandas_a_code_may_be_nulled(self) -> None:
        hour = self.users.load(pd.DataFrame(self.rows), "u")
        hour.table.loc[hour.table.n == 0, ["u", "u_code"]] = None
        self.assertEqual(self.decoded(hour.to_arrow().drop("u")), (None, *self.names[1:]))

    def test_the_commands_output_passes_whatever_its_values_were_read_as(self) -> None:
        one = UUID(int=7 << 90)
        for kind, cell, value in ("uuid", one.bytes, str(one)), ("integer", 7.0, "7"):
            pq.write_table(pa.table({"u": [cell, None]}), f"{kind}.parquet")
            options = ["--column=u", f"--as={kind}", f"--out={kind}"]
            flight_caller.permacode("load", self.users.name, f"{kind}.parquet", *options)
            self.assertEqual(self.decoded(pq.read_table(kind)), (value, None))

    def test_in_pandas_a_mark_goes_with_its_codes(self) -> None:
        ours = self.users.load(pd.DataFrame(self.rows), "u").table.drop(columns="u")
        few = ours[ours.n < 9]
        for table in (
            few,
            few.sort_values("u_code").dropna().drop_duplicates(),
            few.groupby("u_code").size().reset_index(name="rows"),
            few.u_code.value_counts().reset_index(),
            pd.DataFrame({"u_code": few.u_code.unique()}),
            pd.DataFrame({"n": range(9)}).merge(ours),
            pd.concat([few[:4], few[4:]]),
            few.groupby("n").first(),
            few.groupby("n").u_code.max().reset_index(),
            few[:5].merge(few[3:], on="u_code", how="outer"),
            few[:5].merge(few, on="u_code", how="right"),
            few.assign(u_code=few.u_code.where(few.n < 3).fillna(few.u_code)),
        ):
            self.assertCountEqual(self.decoded(table), self.names[:9])
        ours.to_parquet("pandas.parquet")
        for table in pd.read_parquet("pandas.parquet"), ours.astype("int32"), loads(dumps(ours)):
            self.assertEqual(self.decoded(table), self.names)

    def test_joined_tables_do_not_pass_under_the_first_ones_mark(self) -> None:
        ours = self.users.load(pa.table(self.rows), "u").to_arrow()
        theirs = self.others.load(pa.table(self.other_rows), "u").to_arrow()
        os.mkdir("day")
        pq.write_table(ours, "day/1.parquet", row_group_size=7)
        pq.write_table(theirs, "day/2.parquet")
        for day in pq.read_table("day"), pa.concat_tables([ours, theirs]):
            for table in day, day[50:], day.drop("u"), day[50:].drop("u"):
                self.assert_refused(table)
        self.assertEqual(self.decoded(pq.read_table("day/1.parquet").drop("u")), self.names)

    def test_a_version_may_be_one_of_numpys_integers(self) -> None:
        hour = self.users.load(pa.table(self.rows), "u")
        self.assertEqual(self.decoded(hour.table, version=np.int64(1)), self.names)
        with self.assertRaisesRegex(permacode.Refused, "option"):
            self.decoded(hour.table, version=object())

    def test_codes_pass_beside_their_values_however_those_are_spelled(self) -> None:
        hour = self.users.load(pa.table(self.rows), "u")
        self.assertEqual(self.decoded(hour.table.take([7, 3])), ("user7", "user3"))
        self.assertEqual(self.decoded(hour.table[:0].drop("u")), ())
        self.assertEqual(self.decoded(hour.table[:1].drop("u"), mark=hour.mark), ("user0",))
        for cells, kind in ([8, None, 7], None), (["8", None, "007"], "integer"):
            numbers = self.users.load(pa.table({"u": cells}), "u", kind=kind, exact=not kind)
            self.assertEqual(self.decoded(numbers.table[1:]), (None, "7"))
        pq.write_table(pa.table(self.rows), "hour.parquet")
        flight_caller.permacode("encode", self.users.name, "hour.parquet", "--column=u", "--out=o")
        self.assertEqual(self.decoded(pq.read_table("o")), self.names)


class Balancer(socketserver.ThreadingTCPServer):
    """Sends connections to its targets in rotation, and cuts the second after so many bytes."""

    daemon_threads = True

    def __init__(self, urls: list[str], cut_up: float = inf, cut_down: float = inf) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.url = f"grpc://127.0.0.1:{self.server_address[1]}"
        self.targets = enumerate(cycle(int(url.rpartition(":")[2]) for url in urls))
        self.cuts = (cut_up, cut_down)
        self.has_cut = False
        self.hang_ups = 0
        self.sources: set[socket.socket] = set()
        self.silenced: set[socket.socket] = set()
        Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, caller: Any, address: Any) -> None:
        number, port = next(self.targets)
        if number < self.hang_ups:
            return
        up, down = self.cuts if number == 1 else (inf, inf)
        with socket.create_connection(("127.0.0.1", port)) as gateway:
            Thread(target=self.copy, args=(gateway, caller, down), daemon=True).start()
            self.copy(caller, gateway, up)

    def copy(self, source: socket.socket, target: socket.socket, most: float) -> None:
        self.sources.add(source)
        with suppress(OSError):
            while most > 0 and (data := source.recv(1 << 16)):
                if source not in self.silenced:
                    target.sendall(data)
                most -= len(data)
            self.has_cut |= most <= 0
            target.shutdown(socket.SHUT_RDWR)

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class LargeCalls(unittest.TestCase):
    """Each is spread over four connections, which is more than the gateway's --calls."""

    rows = tuple(None if n % 1009 == 0 else f"user-{n % 50_021:032}" for n in range(300_001))
    # Unequal chunks, so that the streams get unequal numbers of batches.
    table = pa.table({"u": pa.chunked_array([rows[:7], [], rows[7:]], pa.string())})

    def setUp(self) -> None:
        self.name = flight_caller.new_dictionary("--as", "bytes")
        self.users = self.through(os.environ["FLIGHT"], retry_seconds=0)

    def through(self, url: str, **options: Any) -> permacode.Dictionary:
        return self.enterContext(permacode.connect(url, **options)).dictionary(self.name)

    def test_answers_ids_and_errors_are_those_of_one_stream(self) -> None:
        alone = self.through(os.environ["FLIGHT"], streams=1)
        loaded = self.users.load(self.table, "u", id="hour")
        self.assertEqual(alone.load(self.table, "u", id="hour"), loaded)
        wide = self.users.encode(pl.DataFrame({"u": self.rows}), "u")
        self.assertEqual(wide.to_arrow()["u_code"], loaded.table["u_code"])
        back = self.users.decode(pa.concat_tables([loaded.table] * 5), "u_code")
        self.assertEqual(back["u_code_value"], back["u"])
        with self.assertRaisesRegex(permacode.NotFound, "index 300001"):
            self.users.encode(pa.table({"u": [*self.rows, "new", *self.rows]}), "u")
        with self.assertRaisesRegex(permacode.Refused, "Index 300002"):
            self.users.load(pa.table({"u": [*self.rows, "new", "x" * 70_000, *self.rows]}), "u")
        self.assertEqual(alone.encode(self.table, "u").version, 1)

    def test_connections_that_reach_two_gateways_give_way_to_one(self) -> None:
        with Balancer([os.environ["FLIGHT"], os.environ["OTHER_FLIGHT"]]) as balancer:
            loaded = self.through(balancer.url, retry_seconds=0).load(self.table, "u")
        self.assertEqual(loaded.table, self.users.encode(self.table, "u").table)

    def test_a_cut_upload_commits_nothing(self) -> None:
        balancer = self.enterContext(Balancer([os.environ["FLIGHT"]], cut_up=1 << 20))
        with self.assertRaises((permacode.Unavailable, permacode.OutcomeUnknown)):
            self.through(balancer.url, retry_seconds=0).load(self.table, "u")
        self.assertEqual(self.users.load(self.table, "u").version, 1)

    def test_a_cut_answer_is_fetched_again_under_its_id(self) -> None:
        with Balancer([os.environ["FLIGHT"]], cut_down=100_000) as balancer:
            loaded = self.through(balancer.url).load(self.table, "u")
        again = self.users.encode(self.table, "u")
        self.assertEqual((balancer.has_cut, again.version, again.table), (True, 1, loaded.table))

    def two_streams(self, **command: object) -> list[tuple[Any, Any]]:
        client = flight_caller.connect()
        first = flight_caller.begin(client, dictionary=self.name, streams=2, **command)
        ticket = (b"permacode-ticket", bytes(first[1].read_chunk().app_metadata))
        second = client.do_exchange(
            flight.FlightDescriptor.for_command(""), flight.FlightCallOptions(headers=[ticket])
        )
        second[1].read_chunk()
        return [first, second]

    def test_each_stream_has_categories_of_its_own(self) -> None:
        # Categories that a stream has sent already are not sent again.
        for batches in ["ab", "cd"], ["ef", "gh", "ef", "ij", "kl"], ["mn"]:
            streams = self.two_streams(op="load")
            columns = [pa.array(list(batch)).dictionary_encode() for batch in batches]
            for number, (writer, _) in enumerate(streams):
                writer.begin(pa.schema({"u": columns[0].type}))
                for column in columns[number::2]:
                    writer.write_batch(pa.record_batch({"u": column}))
                writer.write_metadata(b"commit")
                writer.done_writing()
            codes = pa.concat_tables(reader.read_all() for _, reader in streams)
            back = self.users.decode(codes, codes.field(0).name, assume_same=True)
            self.assertEqual("".join(back.column(1).to_pylist()), "".join(batches))

    def test_no_stream_vouches_for_the_codes_of_another(self) -> None:
        early, late = (self.users.load(pa.table({"u": [u]}), "u").table.drop("u") for u in "ab")
        streams = self.two_streams(op="decode")
        for (writer, _), schema in zip(streams, (early.schema, late.schema), strict=True):
            with suppress(pa.ArrowException, OSError):
                writer.begin(schema)
                writer.write_table(late.cast(schema))
                writer.done_writing()
        with self.assertRaisesRegex(pa.ArrowInvalid, "different marks"):
            streams[0][1].read_all()

    def test_a_load_needs_every_stream_whole(self) -> None:
        client = flight_caller.connect()
        batch = pa.record_batch({"u": USERS})
        for second_batches, last_word, complaint in [(1, b"", "commit"), (2, b"commit", "early")]:
            first = flight_caller.begin(client, op="load", dictionary=self.name, streams=2)
            ticket = (b"permacode-ticket", bytes(first[1].read_chunk().app_metadata))
            join = (
                flight.FlightDescriptor.for_command(""),
                flight.FlightCallOptions(headers=[ticket]),
            )
            second = client.do_exchange(*join)
            second[1].read_chunk()
            with self.assertRaisesRegex(KeyError, "that ticket"):
                client.do_exchange(*join)[1].read_chunk()
            for writer, count, word in (
                (second[0], second_batches, last_word),
                (first[0], 1, b"commit"),
            ):
                writer.begin(batch.schema)
                writer.write_table(pa.Table.from_batches([batch] * count))
                writer.write_metadata(word)
                writer.done_writing()
            for _, reader in first, second:
                with self.assertRaisesRegex(pa.ArrowInvalid, complaint):
                    reader.read_all()
        self.assertEqual(self.users.encode(pa.table(batch), "u", missing="null").version, 0)


if __name__ == "__main__":
    unittest.main()
