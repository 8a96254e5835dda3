#!/usr/bin/env bash
# The target is sorted by a column that the source then drops. Each load ends with a Java trace.
# Right: the target follows, or a refusal names its sort order. CONTROL=1 gives it none.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

load() { pc load d $EVENTS --column user_id --out $CODED --memory 512m "$@"; }
start_cluster
pyiceberg 'append({"user_id": "ann", "country": "DE"})'
must load
pyiceberg '
from pyiceberg.transforms import IdentityTransform
if not os.environ["CONTROL"]:
    lake.load_table("db.coded").update_sort_order().asc("country", IdentityTransform()).commit()
lake.load_table("db.events").update_schema().delete_column("country").commit()'
load --rebuild 2>said
grep -q 'This is a bug' said || right
fault "$(head -1 said)"
