"""Each test stops the process $VICTIM in the middle of a load. StoppingTest runs them."""

import os
import signal
import time
import unittest
from typing import Any

import pyarrow as pa
from flight_caller import begin, connect, finish, rows, stream
from pyarrow import flight


class Stopping(unittest.TestCase):
    def setUp(self) -> None:
        self.client = connect()
        self.addCleanup(self.client.close)

    def load_in_progress(self) -> tuple[Any, Any]:
        """It writes more than the network holds, so the gateway has begun the load."""
        writer, reader = begin(self.client, op="load", dictionary="d", id="stopped")
        table = pa.table({"id": pa.repeat("x" * 1000, 50_000)})
        writer.begin(table.schema)
        writer.write_table(table, max_chunksize=1000)
        return writer, reader

    def test_the_gateway(self) -> None:
        writer, reader = self.load_in_progress()
        os.kill(int(os.environ["VICTIM"]), signal.SIGTERM)
        time.sleep(1)
        self.assertEqual(rows(finish(writer, reader)), [1] * 50_000)
        with self.assertRaises(flight.FlightUnavailableError):
            stream(self.client, [], op="encode", dictionary="d")

    def test_the_only_node(self) -> None:
        writer, reader = self.load_in_progress()
        os.kill(int(os.environ["VICTIM"]), signal.SIGKILL)
        with self.assertRaisesRegex(flight.FlightServerError, "again with the id 'stopped'"):
            finish(writer, reader)
        with self.assertRaises(flight.FlightUnavailableError):
            stream(self.client, [], op="encode", dictionary="d")


if __name__ == "__main__":
    unittest.main()
