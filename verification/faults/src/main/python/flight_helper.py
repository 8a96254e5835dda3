"""Makes Flight calls with pyarrow: one for each line of JSON in, with one line of JSON out.

The lines are those of the gateway's JSON calls. The arguments are the URL and any credential.
"""

import json
import sys
from pathlib import Path
from typing import Any

import pyarrow as pa
from pyarrow import flight

TIMEOUT_SECONDS = 120


def connect() -> Any:
    if len(sys.argv) == 2:
        return flight.connect(sys.argv[1])
    pem = Path(sys.argv[2]).read_bytes()
    return flight.connect(sys.argv[1], tls_root_certs=pem, cert_chain=pem, private_key=pem)


def call(request: dict[str, Any]) -> dict[str, Any]:
    decoding = request["op"] == "decode"
    rows = request.pop("codes" if decoding else "values")
    table = pa.table({"rows": pa.array(rows, pa.int64() if decoding else pa.string())})
    ending = request.pop("ending", "commit")
    with connect() as client:
        writer, reader = client.do_exchange(
            flight.FlightDescriptor.for_command(json.dumps(request)),
            flight.FlightCallOptions(timeout=TIMEOUT_SECONDS),
        )
        writer.begin(table.schema)
        writer.write_table(table, max_chunksize=max(7, len(rows) // 9))
        if ending == "commit":
            writer.write_metadata(b"commit")
        elif ending == "cancel":
            reader.cancel()
        writer.done_writing()
        answer = reader.read_all()
    report = {key.decode(): value.decode() for key, value in answer.schema.metadata.items()}
    return report | {"values" if decoding else "codes": answer.column(0).to_pylist()}


def attempt(request: dict[str, Any]) -> dict[str, Any]:
    try:
        return call(request)
    except KeyError as failure:
        return {"error": "MISSING", "message": str(failure)}
    except pa.ArrowInvalid as failure:
        return {"error": "INVALID", "message": str(failure)}
    except flight.FlightInternalError as failure:
        return {"error": "INTERNAL", "message": str(failure)}
    except (pa.ArrowException, OSError) as failure:
        # The gateway's own refusal can't be told from a broken connection.
        return {"error": "OUTCOME_UNKNOWN", "message": repr(failure)}


if __name__ == "__main__":
    for line in sys.stdin:
        print(json.dumps(attempt(json.loads(line))), flush=True)
