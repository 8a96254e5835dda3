"""Takes both turns of a gateway. OperationsTest runs it."""

import unittest

import pyarrow as pa
from flight_caller import begin, connect, finish, stream
from pyarrow import flight


class Busy(unittest.TestCase):
    def test_a_third_call_is_refused_until_one_ends(self) -> None:
        # It is more than the network holds, so a call that has written it has a turn.
        table = pa.table({"id": pa.repeat("x" * 1000, 50_000)})
        command = {"op": "encode", "dictionary": "busy", "missing": "null"}
        with connect() as client:
            held = [begin(client, **command) for _ in range(2)]
            for writer, _ in held:
                writer.begin(table.schema)
                writer.write_table(table, max_chunksize=1000)
            with self.assertRaisesRegex(flight.FlightUnavailableError, "busy with other calls"):
                stream(client, [pa.array(["ann"])], **command)
            for call in held:
                self.assertEqual(len(finish(*call)), len(table))
            self.assertEqual(len(stream(client, [pa.array(["ann"])], **command)), 1)


if __name__ == "__main__":
    unittest.main()
