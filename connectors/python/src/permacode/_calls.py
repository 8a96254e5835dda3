"""The Flight call, and its retries."""

import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache

import pyarrow as pa
from pyarrow import flight

from ._errors import Denied, Error, NotFound, OutcomeUnknown, Refused, Unavailable, translate
from ._streams import FAILURES, Attempt, NotJoined

_BATCH_BYTES = 1 << 20
_LEAST_BYTES_TO_SPREAD = 8 << 20
_LONGEST_PAUSE_SECONDS = 2.0


@dataclass(frozen=True)
class Caller:
    clients: Sequence[flight.FlightClient]
    retry_seconds: float

    def call(self, request: Mapping[str, object], column: pa.Table) -> pa.Table:
        """A load is retried under its id, so it commits at most once."""
        batches = [small for batch in column.to_batches() for small in _halved(batch)]
        clients = self.clients[:1]
        if _is_worth_spreading(batches):
            clients = self.clients
            _let_malloc_keep_buffers()
        deadline = time.monotonic() + self.retry_seconds
        pause = 0.1
        may_have_committed = False
        while True:
            attempt = Attempt(clients, request)
            try:
                return attempt.run(column.schema, batches)
            except NotJoined:
                clients = clients[:1]
                continue
            except FAILURES as failure:
                error = translate(failure)
                may_have_committed |= attempt.asked_to_commit and not _is_refusal(error)
                if not isinstance(error, Unavailable) or time.monotonic() + pause > deadline:
                    if may_have_committed:
                        raise OutcomeUnknown(str(request["id"]), str(error)) from failure
                    raise error from None
            time.sleep(pause)
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)


@cache
def _let_malloc_keep_buffers() -> None:
    """glibc gives gRPC's freed buffers back to the kernel, and faults them in for the next batch.

    Once a process has freed a block of up to 32 MiB, it keeps twice that much. See mallopt(3).
    """
    bytes(30 << 20)


def _is_refusal(error: Error) -> bool:
    # A role is checked before the load, but a credential can also expire after it.
    lacks_role = isinstance(error, Denied) and "role" in str(error)
    return lacks_role or isinstance(error, Refused | NotFound)


def _halved(batch: pa.RecordBatch) -> Iterator[pa.RecordBatch]:
    if batch.nbytes <= _BATCH_BYTES or batch.num_rows == 1:
        yield batch
    else:
        half = batch.num_rows // 2
        yield from _halved(batch[:half])
        yield from _halved(batch[half:])


def _is_worth_spreading(batches: Sequence[pa.RecordBatch]) -> bool:
    sizes = [batch.nbytes for batch in batches]
    # Once tickets are out, gRPC would refuse a huge value without saying why.
    return bool(sum(sizes) >= _LEAST_BYTES_TO_SPREAD and max(sizes) <= _BATCH_BYTES)
