#!/usr/bin/env bash
# A command waits for a PostgreSQL catalog that has taken its connection and says nothing. SIGTERM
# ends it only when that wait does, after 60 s.
# Right: it ends at once. CONTROL=1 has it wait for a silent cluster.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
"$PYTHON" - $((P + 10)) <<'PY' &
import socket, sys
server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
open("listening", "w").close()
connection = server.accept()[0]
open("connected", "w").close()
while connection.recv(1000): pass
PY
await test -e listening
printf 'spark.sql.catalog.far.%s\n' type=jdbc "uri=jdbc:postgresql://$(address 10)/lake?sslmode=disable" "warehouse=file://$W/lake" >>catalogs.properties
source=iceberg://far/db.events
if [[ $CONTROL ]]; then
  add_events ann
  source=$EVENTS PERMACODE_CLUSTER=$(address 10)
fi
"$PC" load d $source --column value --out $CODED --memory 512m &
command=$!
await test -e connected
kill -TERM $command
has_ended() { ! runs $command; }
within 15 has_ended && right
fault "it still runs 15 s after the signal"
