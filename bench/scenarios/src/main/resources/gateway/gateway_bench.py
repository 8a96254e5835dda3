"""The caller of `bin/bench gateway`. It times only the calls, from memory to memory.

It checks that encode gives the load's codes and that decode gives the strings back, and leaves the
load's codes for the benchmark's ledger.
"""

import http.client
import json
import ssl
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import flight

JOB = json.loads(sys.argv[1])
CREDENTIAL: str = JOB["credential"]
# Linux's id for the clock of a process's processor time, as clock_getcpuclockid gives it.
GATEWAY_CLOCK: int = (~JOB["pid"] << 3) | 2

Call = Callable[[str, Any], Any]


def connect() -> flight.FlightClient:
    # Otherwise gRPC would put all of a process's streams on one connection.
    own_connection = [("grpc.use_local_subchannel_pool", 1)]
    if not CREDENTIAL:
        return flight.connect(JOB["flight"], generic_options=own_connection)
    pem = Path(CREDENTIAL).read_bytes()
    tls = {"tls_root_certs": pem, "cert_chain": pem, "private_key": pem}
    return flight.connect(JOB["flight"], generic_options=own_connection, **tls)


def exchange(client: flight.FlightClient, column: Any, **command: object) -> pa.Table:
    table = pa.table({"rows": column})
    writer, reader = client.do_exchange(flight.FlightDescriptor.for_command(json.dumps(command)))
    with writer:
        writer.begin(table.schema)
        writer.write_table(table, max_chunksize=65536)
        writer.write_metadata(b"commit")
        writer.done_writing()
        return reader.read_all()


def round_trip(call: Call, values: Any) -> tuple[Any, dict[str, float]]:
    """Returns the codes, and each call's seconds and the gateway's core-seconds."""
    seconds = {}

    def timed(op: str, rows: Any) -> Any:
        start, busy = time.perf_counter(), time.clock_gettime(GATEWAY_CLOCK)
        answer = call(op, rows)
        seconds[op] = time.perf_counter() - start
        seconds[f"{op} gateway core"] = time.clock_gettime(GATEWAY_CLOCK) - busy
        return answer

    codes = timed("load", values)
    if timed("encode", values) != codes or timed("decode", codes) != values:
        sys.exit("The answers of load, encode and decode disagree.")
    return codes, seconds


def by_package(report: dict[str, int]) -> Call:
    sys.path.insert(0, JOB["package"])
    import permacode

    gateway = permacode.connect(
        JOB["flight"], credential=CREDENTIAL or None, streams=JOB["streams"]
    )
    dictionary = gateway.dictionary(JOB["dictionary"])

    def call(op: str, column: pa.ChunkedArray) -> pa.ChunkedArray:
        table = pa.table({"rows": column})
        if op == "decode":
            return dictionary.decode(table, "rows", assume_same=True).column(1)
        coded = dictionary.load(table, "rows") if op == "load" else dictionary.encode(table, "rows")
        report.update(version=coded.version, size=coded.size)
        return coded.table.column(1)

    return call


def bulk(values: pa.ChunkedArray) -> dict[str, object]:
    report: dict[str, int] = {}
    codes, seconds = round_trip(by_package(report), values)
    codes.to_numpy().astype("<i8").tofile(JOB["codes"])
    return {**report, "seconds": seconds}


def small_flight_calls() -> Call:
    client = connect()
    return lambda op, rows: exchange(client, rows, op=op, dictionary=JOB["small"]).column(0)


def small_json_calls() -> Call:
    address = urlsplit(JOB["http"]).netloc
    connection = http.client.HTTPConnection(address)
    if CREDENTIAL:
        tls = ssl.create_default_context(cafile=CREDENTIAL)
        tls.load_cert_chain(CREDENTIAL)
        connection = http.client.HTTPSConnection(address, context=tls)

    def call(op: str, rows: Any) -> Any:
        sent, answered = ("codes", "values") if op == "decode" else ("values", "codes")
        request = json.dumps({"dictionary": JOB["small"], sent: rows})
        connection.request("POST", f"/v1/{op}", request, {"Content-Type": "application/json"})
        return json.load(connection.getresponse())[answered]

    return call


def main() -> None:
    values = pq.read_table(JOB["folder"]).column(0)
    size, calls = JOB["small_rows"], JOB["small_calls"]
    few = [values[n * size : (n + 1) * size] for n in range(2 * calls)]
    by_flight, by_json = small_flight_calls(), small_json_calls()
    result = bulk(values)
    result["flight"] = [round_trip(by_flight, rows)[1] for rows in few[:calls]]
    result["json"] = [round_trip(by_json, rows.to_pylist())[1] for rows in few[calls:]]
    print(json.dumps(result))


if __name__ == "__main__":
    main()
