#!/usr/bin/env bash
# The catalog's database answers reads and fails writes. Each try of `load --follow` writes the
# pending files again, and deletes none.
# Right: at most two copies wait. CONTROL=1 leaves the catalog writable.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

files() { find lake/db/coded -name '*.parquet' | wc -l; }
start_cluster
add_events ann
must pc load d $EVENTS --column value --out $CODED --memory 512m
add_events bob
before=$(files)
[[ $CONTROL ]] || must "$PYTHON" -c "
import sqlite3
with sqlite3.connect('catalog.db') as catalog:
    catalog.execute('''create trigger stuck before update on iceberg_tables begin select raise(abort, 'read-only'); end''')"
"$PC" load d $EVENTS --column value --out $CODED --follow --memory 512m >follower.log 2>&1 &
has_piled_up() { (($(files) - before > 2)); }
has_settled() { has_piled_up || grep -qE '^Brought|Trying again' follower.log; }
await has_settled
has_piled_up || right
fault "it has written $(($(files) - before)) copies of one pending file"
