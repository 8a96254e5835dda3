"""Scans the catalog that the argument sets up. Each line of input is a scan's arguments in JSON.

Each is answered with the rows, or with the error.
"""

import json
import sys
from base64 import b64encode

from pyiceberg.catalog import load_catalog


def text_of(cell: object) -> str:
    return b64encode(cell).decode() if isinstance(cell, bytes) else repr(cell)


catalog = load_catalog("lake", **json.loads(sys.argv[1]))
for line in sys.stdin:
    request = json.loads(line)
    answer: object
    try:
        table = catalog.load_table("db." + request.pop("table"))
        answer = table.scan(**request).to_arrow().to_pylist()
    except Exception as failure:  # noqa: BLE001
        answer = repr(failure)
    print(json.dumps(answer, default=text_of), flush=True)
