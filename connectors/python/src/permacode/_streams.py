"""One try at a Flight call, over one connection or several."""

import contextlib
import json
import operator
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from itertools import chain, zip_longest

import pyarrow as pa
from pyarrow import flight

from ._errors import Refused

FAILURES = (pa.ArrowException, flight.FlightError, OSError)


class NotJoined(Exception):
    """A further connection did not reach the call, as behind a balancer. No row was sent."""


@dataclass
class _Stream:
    writer: flight.FlightStreamWriter
    reader: flight.FlightStreamReader
    asked_to_commit: bool = False

    def note(self) -> bytes:
        return bytes(self.reader.read_chunk().app_metadata)

    def exchange(
        self, schema: pa.Schema, batches: Sequence[pa.RecordBatch], commit: bool
    ) -> pa.Table:
        self.writer.begin(schema)
        for batch in batches:
            self.writer.write_batch(batch)
        if commit:
            self.asked_to_commit = True
            self.writer.write_metadata(b"commit")
        self.writer.done_writing()
        # Not read_all, which raises KeyboardInterrupt in the main thread if a stream is cancelled.
        answer = [chunk.data for chunk in self.reader]
        return pa.Table.from_batches(answer, self.reader.schema)


class Attempt:
    """The gateway takes all of its streams for one call, whose batches go to them in rotation."""

    def __init__(
        self, clients: Sequence[flight.FlightClient], request: Mapping[str, object]
    ) -> None:
        self._clients = clients
        self._request = {**request, "streams": len(clients) if len(clients) > 1 else None}
        self._streams: list[_Stream] = []

    @property
    def asked_to_commit(self) -> bool:
        return sum(stream.asked_to_commit for stream in self._streams) == len(self._clients)

    def run(self, schema: pa.Schema, batches: Sequence[pa.RecordBatch]) -> pa.Table:
        threads = ThreadPoolExecutor(len(self._clients), "permacode")
        commit = self._request["op"] in ("load", "get_or_assign")
        try:
            self._open_all()
            if len(self._streams) == 1:
                return self._streams[0].exchange(schema, batches, commit)
            shares = [
                threads.submit(stream.exchange, schema, batches[n :: len(self._streams)], commit)
                for n, stream in enumerate(self._streams)
            ]
            for share in as_completed(shares):
                share.result()
            return _interleaved([share.result() for share in shares])
        except BaseException:
            for stream in self._streams:
                stream.reader.cancel()
            raise
        finally:
            threads.shutdown()
            for stream in self._streams:
                # It would only repeat the call's own failure.
                with contextlib.suppress(*FAILURES):
                    stream.writer.close()

    def _open_all(self) -> None:
        client, *others = self._clients
        first = self._open(client, [])
        tickets = first.note().split() if others else []
        try:
            for other, ticket in zip(others, tickets, strict=True):
                self._open(other, [(b"permacode-ticket", ticket)])
            for stream in self._streams[1:]:
                stream.note()
        except FAILURES as failure:
            raise NotJoined from failure

    def _open(self, client: flight.FlightClient, headers: list[tuple[bytes, bytes]]) -> _Stream:
        given = {name: value for name, value in self._request.items() if value is not None}
        try:
            command = flight.FlightDescriptor.for_command(json.dumps(given, default=operator.index))
        except TypeError as failure:
            raise Refused(f"An option has the wrong type: {failure}.") from None
        stream = _Stream(*client.do_exchange(command, flight.FlightCallOptions(headers=headers)))
        self._streams.append(stream)
        return stream


def _interleaved(answers: Sequence[pa.Table]) -> pa.Table:
    rotation = chain.from_iterable(zip_longest(*(answer.to_batches() for answer in answers)))
    return pa.Table.from_batches([it for it in rotation if it is not None], answers[0].schema)
