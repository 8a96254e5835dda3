"""The Flight call, and its retries."""

import contextlib
import json
import time
from collections.abc import Mapping
from dataclasses import dataclass

import pyarrow as pa
from pyarrow import flight

from ._errors import Denied, Error, NotFound, OutcomeUnknown, Refused, Unavailable, translate

_BATCH_BYTES = 1 << 20
_LONGEST_PAUSE_SECONDS = 2.0
_FAILURES = (pa.ArrowException, flight.FlightError, OSError)


@dataclass(frozen=True)
class Caller:
    client: flight.FlightClient
    retry_seconds: float

    def call(self, request: Mapping[str, object], column: pa.Table) -> pa.Table:
        """A load is retried under its id, so it commits at most once."""
        deadline = time.monotonic() + self.retry_seconds
        pause = 0.1
        may_have_committed = False
        while True:
            attempt = _Attempt(self.client, request)
            try:
                return attempt.run(column)
            except _FAILURES as failure:
                error = translate(failure)
                may_have_committed |= attempt.asked_to_commit and not _is_refusal(error)
                if not isinstance(error, Unavailable) or time.monotonic() + pause > deadline:
                    if may_have_committed:
                        raise OutcomeUnknown(str(request["id"]), str(error)) from failure
                    raise error from None
            time.sleep(pause)
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)


def _is_refusal(error: Error) -> bool:
    # A role is checked before the load, but a credential can also expire after it.
    lacks_role = isinstance(error, Denied) and "role" in str(error)
    return lacks_role or isinstance(error, Refused | NotFound)


@dataclass
class _Attempt:
    client: flight.FlightClient
    request: Mapping[str, object]
    asked_to_commit: bool = False

    def run(self, column: pa.Table) -> pa.Table:
        given = {name: value for name, value in self.request.items() if value is not None}
        writer, reader = self.client.do_exchange(
            flight.FlightDescriptor.for_command(json.dumps(given))
        )
        try:
            writer.begin(column.schema)
            for batch in column.to_batches():
                _write(batch, writer)
            if self.request["op"] == "load":
                self.asked_to_commit = True
                writer.write_metadata(b"commit")
            writer.done_writing()
            return reader.read_all()
        except BaseException:
            reader.cancel()
            raise
        finally:
            # It would only repeat the call's own failure.
            with contextlib.suppress(*_FAILURES):
                writer.close()


def _write(batch: pa.RecordBatch, writer: flight.FlightStreamWriter) -> None:
    if batch.nbytes <= _BATCH_BYTES or batch.num_rows == 1:
        writer.write_batch(batch)
    else:
        half = batch.num_rows // 2
        _write(batch[:half], writer)
        _write(batch[half:], writer)
