"""What a call can fail with."""

import pyarrow as pa
from pyarrow import flight


class Error(Exception):
    """Any failure. Unless it is an OutcomeUnknown, the call has changed nothing."""


class Refused(Error):
    """A request or a row is wrong."""


class NotFound(Error):
    """There is no such dictionary or version, or it lacks a value or a code."""


class Denied(Error):
    """The credential does not allow the call."""


class Unavailable(Error):
    """The gateway or the cluster could not serve the call, however often it was tried."""


class OutcomeUnknown(Error):
    """The load may have committed. Run it again with `load_id` as its id.

    A get_or_assign has no id, and is simply called again.
    """

    def __init__(self, load_id: str, cause: str) -> None:
        super().__init__(load_id, cause)
        self.load_id = load_id

    def __str__(self) -> str:
        if not self.load_id:
            return f"The values may have been given codes. Call again to get them. {self.args[1]}"
        return f"The load may have committed. Run it again with id={self.load_id!r}. {self.args[1]}"


def translate(failure: Exception) -> Error:
    message = str(failure).split(". gRPC client debug context")[0].split("with message: ", 1)[-1]
    match failure:
        case pa.ArrowInvalid():
            return Refused(message)
        case pa.ArrowKeyError():
            return NotFound(message)
        case flight.FlightUnauthorizedError():
            return Denied(message)
        case flight.FlightInternalError():
            return Error(message)
        case _:
            return Unavailable(message)
