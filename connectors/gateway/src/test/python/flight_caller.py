"""Calls a gateway with nothing but pyarrow, for the tests beside this file."""

import json
import os
import subprocess
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyarrow import flight


def permacode(*arguments: object) -> Any:
    """Runs a command on the cluster, and returns what it prints with --json."""
    command = [os.environ["LAUNCHER"], *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def new_dictionary(*options: object) -> str:
    name = uuid.uuid4().hex
    permacode("create", name, "--shards", 8, *options)
    return name


def connect(credential: Path | None = None) -> flight.FlightClient:
    if credential is None:
        return flight.connect(os.environ["FLIGHT"])
    pem = credential.read_bytes()
    return flight.connect(os.environ["FLIGHT"], tls_root_certs=pem, cert_chain=pem, private_key=pem)


def begin(client: flight.FlightClient, **command: object) -> tuple[Any, Any]:
    """Returns the call's writer and reader."""
    descriptor = flight.FlightDescriptor.for_command(json.dumps(command))
    writer, reader = client.do_exchange(descriptor, flight.FlightCallOptions(timeout=300))
    return writer, reader


def finish(writer: Any, reader: Any) -> pa.Table:
    writer.write_metadata(b"commit")
    writer.done_writing()
    answer = reader.read_all()
    answer.validate(full=True)
    return answer


def stream(
    client: flight.FlightClient, columns: Iterable[pa.Array], options: Any = None, **command: object
) -> pa.Table:
    """Writes each array as a batch, all before it reads anything."""
    writer, reader = begin(client, **command)
    with writer:
        for number, column in enumerate(columns):
            batch = pa.record_batch({"id": column})
            if number == 0:
                writer.begin(batch.schema, options=options)
            writer.write_batch(batch)
        return finish(writer, reader)


def report(answer: pa.Table) -> dict[str, str]:
    return {key.decode(): value.decode() for key, value in answer.schema.metadata.items()}


def rows(answer: pa.Table) -> list[Any]:
    return list(answer.column(0).to_pylist())
