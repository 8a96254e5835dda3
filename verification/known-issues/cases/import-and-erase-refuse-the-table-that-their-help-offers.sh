#!/usr/bin/env bash
# The --help of import, erase and mark offers "an iceberg:// table", and each refuses one.
# Right: they take a table, or their help doesn't offer it. CONTROL=1 gives them a file.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
add_events ann
must pc load d $EVENTS --column value --out $CODED --memory 512m
printf 'value,value_code\nann,1\n' >coded.csv
[[ $CONTROL ]] && path=coded.csv || path=$CODED
try() {
  pc $1 --help | tr -s ' \n' ' ' | grep -q 'an iceberg:// table, or - for standard input' || return
  pc $1 $2 $path --column value --memory 512m "${@:3}" 2>said && return
  must grep -q URL said
  fault "$1: $(<said)"
}
try mark d --code-column value_code --out marked
try erase d --dry-run
create empty
try import empty --code-column value_code
right
