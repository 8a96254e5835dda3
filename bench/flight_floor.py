"""The least that a Python call can take: pyarrow against a Flight server that does no work.

    python bench/flight_floor.py keys/node.pem [ROWS]

An encode sends UUIDs and gets 64-bit integers, and a decode does the reverse, on one TLS stream.
"""

import multiprocessing
import sys
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyarrow import flight

PEM = Path(sys.argv[1]).read_bytes()
ROWS = int(sys.argv[2]) if len(sys.argv) > 2 else 16_600_000
VALUES = pa.table({"rows": pa.repeat("u" * 36, ROWS)})
CODES = pa.table({"rows": pa.repeat(7, ROWS)})
SENT_AND_ANSWERED = {b"encode": (VALUES, CODES), b"decode": (CODES, VALUES)}
BATCH_ROWS = 1 << 15


class Idle(flight.FlightServerBase):  # type: ignore[misc]
    def do_exchange(self, context: Any, descriptor: Any, reader: Any, writer: Any) -> None:
        for _ in reader:
            pass
        write(SENT_AND_ANSWERED[descriptor.command][1], writer)


def write(table: pa.Table, writer: Any) -> None:
    writer.begin(table.schema)
    writer.write_table(table, max_chunksize=BATCH_ROWS)


def serve(parent: Connection) -> None:
    server = Idle("grpc+tls://127.0.0.1:0", tls_certificates=[(PEM, PEM)])
    parent.send(server.port)
    server.serve()


def main() -> None:
    processes = multiprocessing.get_context("spawn")
    ours, theirs = processes.Pipe()
    processes.Process(target=serve, args=(theirs,), daemon=True).start()
    client = flight.connect(f"grpc+tls://127.0.0.1:{ours.recv()}", tls_root_certs=PEM)
    for op in [*SENT_AND_ANSWERED] * 4:
        start, busy = time.perf_counter(), time.thread_time()
        writer, reader = client.do_exchange(flight.FlightDescriptor.for_command(op))
        with writer:
            write(SENT_AND_ANSWERED[op][0], writer)
            writer.done_writing()
            reader.read_all()
        wall, own = time.perf_counter() - start, time.thread_time() - busy
        print(f"{op.decode()} {wall:.3f} s, the caller's thread {own:.3f}")


if __name__ == "__main__":
    main()
