"""Reads what check.py has left. The arguments are the catalog's file and sums.json."""

import json
import sys
from pathlib import Path

import pyarrow.compute as pc
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import ValidationError

catalog = load_catalog("lake", type="sql", uri=f"sqlite:///{sys.argv[1]}")
wrong = 0
for name, wanted in json.loads(Path(sys.argv[2]).read_text()).items():
    try:
        catalog.load_table(f"db.{wanted['source']}").scan().to_arrow()
    except (ValueError, ValidationError):
        print(f"pyiceberg can't read the source of {name}.")
        continue
    rows = catalog.load_table(f"db.{name}").scan().to_arrow()
    found = [rows.num_rows, *(pc.sum(rows[column]).as_py() for column in wanted["columns"])]
    print(f"pyiceberg reads {name}", "rightly." if found == wanted["sums"] else f"WRONGLY: {found}")
    wrong += found != wanted["sums"]
sys.exit(wrong)
