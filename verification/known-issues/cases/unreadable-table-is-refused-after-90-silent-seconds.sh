#!/usr/bin/env bash
# With a JDBC catalog, a table whose metadata has a relative path is refused only after about 90 s
# of silence, whatever --timeout says.
# Right: the refusal comes within the timeout. CONTROL=1 gives the table an absolute path.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

[[ $CONTROL ]] || export PYICEBERG_CATALOG__LAKE__WAREHOUSE=lake
start_cluster
pyiceberg 'append({"user_id": "ann"})'
timeout -s KILL 40 "$PC" load d $EVENTS --column user_id --out $CODED --timeout 5 --memory 512m
(($? == 137)) || right
fault "with --timeout 5 it had not ended after 40 s"
