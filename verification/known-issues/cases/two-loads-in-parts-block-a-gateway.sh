#!/usr/bin/env bash
# Two Flight loads of 8 parts each start together at a gateway with --calls 8 (the default). Each gets some of the turns, and waits in them for its other parts,
# which wait for a turn. Nothing moves for --timeout (here 15 s; by default 60), and then loads fail, on a sound cluster. Cause: Turns deals turns to single parts
# in the order of their coming, and BulkCalls.load keeps its turn through commit(). Right: both commit (C244). CONTROL=1 runs one load after the other.
# Run from the root of a built checkout, with PORT..PORT+39 free. Exit 1: the fault is there; 0: it is gone; 2: the steps could not be taken.
set -u
P=${PORT:?}
PC=$PWD/bin/permacode
PY=${PYTHON:-python3}
CONTROL=${CONTROL:-}
CONTROL=${CONTROL#0}
W=$(mktemp -d) && cd "$W" && W=$(pwd -P) || exit 2
export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_CLUSTER=127.0.0.1:$P PERMACODE_LOCAL=1
unset PERMACODE_CREDENTIAL
trap '{ for j in $(jobs -pr); do kill -KILL $j; done; wait; } 2>/dev/null; cd /; rm -rf "$W"' EXIT
pc() { "$PC" "$@"; }
must() { "$@" || {
	echo "SETUP FAILED: $*" >&2
	exit 2
}; }
fault() {
	echo "FAULT: $*"
	exit 1
}
csv() {
	mkdir -p "$(dirname "$1")"
	printf '%s\n' user "${@:2}" >"$1"
}
"$PC" node --data n0 --listen $PERMACODE_CLUSTER --seeds $PERMACODE_CLUSTER --memory 384m >n0.log 2>&1 &
must pc init >/dev/null
must pc create d --shards 1 --replicas 1 >/dev/null
cat >parts.py <<'PY'
import sys,json,time,threading,pyarrow as pa
from pyarrow import flight
port,ids,parts=sys.argv[1],sys.argv[2].split(),int(sys.argv[3]);bad=[];t0=time.time()
def part(id,i):
    try:
        w,r=flight.connect(f'grpc://127.0.0.1:{port}').do_exchange(flight.FlightDescriptor.for_command(json.dumps(dict(op='load',dictionary='d',id=id,part=i,parts=parts))))
        t=pa.table({'u':[f'{id}-user-{i}']});w.begin(t.schema);w.write_table(t);w.write_metadata(b'commit');w.done_writing();o=r.read_all()[0].to_pylist()
    except Exception as e:o=type(e).__name__+' '+str(e)[:150];bad.append(id)
    print(f'{id} part {i} after {time.time()-t0:.0f} s: {o}\n',end='')
T=[threading.Thread(target=part,args=(id,i)) for i in range(parts) for id in ids]
[t.start() for t in T];[t.join() for t in T];sys.exit(bool(bad))
PY
"$PC" gateway --flight 127.0.0.1:$((P + 1)) --http 127.0.0.1:$((P + 2)) --memory 3g --calls 8 --timeout 15 >gateway.log 2>&1 &
for i in $(seq 200); do
	curl -sf 127.0.0.1:$((P + 2))/ready >/dev/null && break
	sleep .2
done
run() { timeout 200 "$PY" -u parts.py $((P + 1)) "$1" 8; }
must run alone >/dev/null
if [[ $CONTROL ]]; then run hour-7 && run hour-8; else run "hour-7 hour-8"; fi || fault "two loads in parts blocked each other"
echo OK
