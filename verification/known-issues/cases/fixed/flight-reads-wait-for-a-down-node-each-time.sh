#!/usr/bin/env bash
# While one node of three is frozen, small Flight encodes that need it must not each wait for it afresh, or 90 at once end in "The gateway is busy".
# CONTROL=1 pauses nothing.
set -u
export PC=$PWD/bin/permacode PYTHONPATH=$PWD/connectors/python/src PYTHONDONTWRITEBYTECODE=1
work=$(mktemp -d)
cd "$work" || exit 2
export XDG_STATE_HOME=$work/state PORT=${PORT:?} CONTROL=${CONTROL:-0}
unset PERMACODE_CREDENTIAL
gateway=
trap '[ -z "$gateway" ] || { kill -KILL "$gateway"; wait "$gateway"; } 2>/dev/null; [ ! -d cl ] || "$PC" cluster stop --dir cl >>log 2>&1; cd /; rm -rf "$work"' EXIT
must() { "$@" >>log 2>&1 || {
  echo "set-up failed: $*"
  tail -3 log
  exit 2
}; }
must "$PC" cluster start --dir cl --nodes 3 --base-port "$PORT" --node-memory 384m --no-worker
PERMACODE_CLUSTER=$(cat cl/address)
export PERMACODE_CLUSTER
must "$PC" create users --shards 6
"$PC" gateway --flight 127.0.0.1:$((PORT + 30)) --http 127.0.0.1:$((PORT + 31)) --memory 512m >>log 2>&1 &
gateway=$!
must timeout 120 bash -c "until curl -fs 127.0.0.1:$((PORT + 31))/ready; do sleep .3; done"
cat >job.py <<'E'
import os, subprocess
import permacode
CONTROL, PORT = os.environ["CONTROL"] == "1", int(os.environ["PORT"])
def finish(fault):
    print("FAULT: " + fault if fault else "No fault.", flush=True)
    open("verdict", "w").write("1" if fault else "0")
    raise SystemExit
gateway = permacode.connect(f"grpc://127.0.0.1:{PORT + 30}")
users = gateway.dictionary("users")
import json, time, urllib.request, psutil, pyarrow as pa
from concurrent.futures import ThreadPoolExecutor
names = [f"user{n}" for n in range(50)]
table = pa.table({"user": names})
users.load(table, "user")
users = permacode.connect(f"grpc://127.0.0.1:{PORT + 30}", retry_seconds=0).dictionary("users")
def flight(_=None):
    try:
        users.encode(table, "user", version=1)
    except permacode.Unavailable as refusal:
        return str(refusal)
def over_json():
    request = urllib.request.Request(f"http://127.0.0.1:{PORT + 31}/v1/encode", json.dumps({"dictionary": "users", "values": names}).encode(), {"Content-Type": "application/json"})
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read()
def timed(call):
    start = time.time(); call(); return round(time.time() - start, 2)
def status(): return json.loads(subprocess.run([os.environ["PC"], "status", "--json"], capture_output=True).stdout)
first = status()
victim = next(it["address"] for it in first["nodes"] if it["address"] != first["leader"])
node = next(p for p in psutil.process_iter(["cmdline"]) if os.getcwd() in (line := " ".join(p.info["cmdline"] or [])) and "--listen " + victim in line)
try:
    if not CONTROL:
        node.suspend()
        time.sleep(12)
        assert not all(it["up"] for it in status()["nodes"])
    times = {}
    for name in names[:12]:
        table = pa.table({"user": [name]})
        times[name] = timed(flight)
    table = pa.table({"user": [max(times, key=times.get)]})
    print("One id each:", list(times.values()), "The slowest again:", [timed(flight) for _ in range(4)])
    refused = [it for it in ThreadPoolExecutor(90).map(flight, range(90)) if it]
    print("JSON:", [timed(over_json) for _ in range(4)], "and then Flight:", [timed(flight) for _ in range(4)])
finally:
    node.resume()
finish(refused and f"{len(refused)} of 90 small reads failed: {refused[0]}")
E
timeout 270 "$PYTHON" job.py 2>job.err
[ -s verdict ] || {
  tail -15 job.err
  echo "the job did not finish"
  exit 2
}
exit "$(cat verdict)"
