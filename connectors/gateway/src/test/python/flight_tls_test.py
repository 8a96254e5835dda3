"""Stock clients with each kind of credential, against a gateway with TLS. TlsTest runs this."""

import os
import unittest
from pathlib import Path

import permacode
import pyarrow as pa
from flight_caller import connect, report, rows, stream
from pyarrow import flight

CREDENTIALS = Path(os.environ["CREDENTIALS"])


class Roles(unittest.TestCase):
    def call(self, client: flight.FlightClient, op: str, column: list[object]) -> pa.Table:
        with client:
            return stream(client, [pa.array(column)], op=op, dictionary="flight")

    def test_the_callers_role_counts(self) -> None:
        reader = CREDENTIALS / "read.pem"
        loaded = self.call(connect(CREDENTIALS / "load.pem"), "load", ["ann"])
        with self.assertRaisesRegex(flight.FlightUnauthorizedError, "role 'load'"):
            self.call(connect(reader), "load", ["stray"])
        with self.assertRaisesRegex(flight.FlightUnauthorizedError, "withdrawn"):
            self.call(connect(CREDENTIALS / "stolen.pem"), "load", ["stray"])
        encoded = self.call(connect(reader), "encode", ["ann"])
        self.assertEqual((rows(encoded), report(encoded)["version"]), (rows(loaded), "1"))
        self.assertEqual(rows(self.call(connect(reader), "decode", rows(loaded))), ["ann"])

    def test_a_load_beyond_its_credentials_limits_is_denied(self) -> None:
        url, credential = os.environ["FLIGHT"], CREDENTIALS / "limited.pem"
        gateway = self.enterContext(permacode.connect(url, credential=credential))
        for _ in range(10):
            with self.assertRaisesRegex(permacode.Denied, "only for these"):
                gateway.dictionary("flight").load(pa.table({"u": ["stray"]}), "u")

    def test_nothing_is_served_without_this_clusters_credential(self) -> None:
        url = os.environ["FLIGHT"]
        trusted = (CREDENTIALS / "read.pem").read_bytes()
        foreign = Path(os.environ["FOREIGN_CREDENTIAL"]).read_bytes()
        for client in [
            flight.connect(url.replace("grpc+tls", "grpc")),
            flight.connect(url, tls_root_certs=trusted),
            flight.connect(url, tls_root_certs=trusted, cert_chain=foreign, private_key=foreign),
        ]:
            with self.assertRaises(flight.FlightUnavailableError):
                self.call(client, "encode", [None])


if __name__ == "__main__":
    unittest.main()
