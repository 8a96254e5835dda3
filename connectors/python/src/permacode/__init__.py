"""Loads, encodes and decodes pyarrow, pandas and Polars tables, through a Permacode gateway."""

from ._dictionary import Coded, Dictionary, Gateway, Loaded, connect
from ._errors import Denied, Error, NotFound, OutcomeUnknown, Refused, Unavailable

__all__ = [
    "Coded",
    "Denied",
    "Dictionary",
    "Error",
    "Gateway",
    "Loaded",
    "NotFound",
    "OutcomeUnknown",
    "Refused",
    "Unavailable",
    "connect",
]
