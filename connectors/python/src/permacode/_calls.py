"""The Flight call, and its retries."""

import math
import os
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
_SILENCE_MILLIS = 20_000


@cache
def _process_that_started_grpc() -> int:
    return os.getpid()


def _is_forked() -> bool:
    """A forked child has its parent's sockets, and none of gRPC's threads."""
    return _process_that_started_grpc() != os.getpid()


def _refuse_if_forked() -> None:
    if _is_forked():
        raise Refused(
            "This process was forked from one that had connected, and gRPC does not survive that."
            ' Use threads or multiprocessing.get_context("spawn"), or connect only after the fork.'
        )


def new_client(url: str, pem: bytes | None) -> flight.FlightClient:
    """It connects at its first call."""
    _refuse_if_forked()
    options = [
        # Otherwise gRPC would put all of a process's calls on one connection.
        ("grpc.use_local_subchannel_pool", 1),
        # A load may rightly take hours, so only an unanswered ping ends a wait.
        ("grpc.keepalive_time_ms", _SILENCE_MILLIS),
        ("grpc.keepalive_timeout_ms", _SILENCE_MILLIS),
        ("grpc.http2.ping_timeout_ms", _SILENCE_MILLIS),
        ("grpc.http2.max_pings_without_data", 0),
        # Between gRPC's dials, which it would space up to 120 s apart, a retry fails untried.
        ("grpc.max_reconnect_backoff_ms", int(1000 * _LONGEST_PAUSE_SECONDS)),
    ]
    return flight.connect(
        url, generic_options=options, tls_root_certs=pem, cert_chain=pem, private_key=pem
    )


@dataclass(frozen=True)
class Caller:
    clients: Sequence[flight.FlightClient]
    retry_seconds: float

    def close(self) -> None:
        if not _is_forked():
            for client in self.clients:
                client.close()

    def call(self, request: Mapping[str, object], column: pa.Table) -> pa.Table:
        """A load is retried under its id, so it commits at most once."""
        _refuse_if_forked()
        batches = [small for batch in column.to_batches() for small in _halved(batch)]
        clients = self.clients[:1]
        if request["op"] != "get_or_assign" and _is_worth_spreading(batches):
            clients = self.clients
            _let_malloc_keep_buffers()
        deadline = math.inf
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
                deadline = min(deadline, time.monotonic() + self.retry_seconds)
                may_have_committed |= attempt.asked_to_commit and not _is_refusal(error)
                if not isinstance(error, Unavailable) or time.monotonic() + pause > deadline:
                    if may_have_committed:
                        raise OutcomeUnknown(str(request.get("id", "")), str(error)) from failure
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
    """The gateway gives these only before a commit, and the status UNKNOWN after it."""
    return isinstance(error, Refused | NotFound | Denied)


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
