#!/usr/bin/env bash
# 34 nodes. One of them, which happens to be its group's relay, is cut off from the nodes that don't vote. The leader and the clients reach every node.
# Every 12 s 'status' then calls up to 28 sound nodes down and says that loads can't commit, and loads strike sound nodes. The cut-off node is
# shown as up, and stays the relay.
# Cause: Branch.takeIn counts the time that a question waits at the relay as the node's own (Question.noteWait). Poll.end then fails and suspects the
# node without asking it directly. The relay, which answers with empty lists, is never suspected, so Relays.relayFor keeps it.
# Right: a node that the leader can reach is neither shown as down nor struck.
# CONTROL=1 cuts off, in the same way, a node that is no relay. It needs root, for network namespaces of its own, and 5 GB.
set -u
[[ -n ${INSIDE:-} ]] || {
  unshare --net --mount true || exit 2
  INSIDE=1 exec unshare --net --mount bash "$0"
}
PC=$PWD/bin/permacode PORT=${PORT:-25000} PY=${PYTHON:-python3} W=$(mktemp -d) pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$W"' EXIT
cd "$W" && export TMPDIR=$W XDG_STATE_HOME=$W/state PERMACODE_LOCAL=1 PERMACODE_JAVA_OPTS=-XX:TieredStopAtLevel=1 || exit 2
must() { "$@" >out 2>&1 || {
  echo "Could not: $*"
  cat out
  exit 2
}; }
# The voters and clients are at .1, the node to be cut off at .2, and the other nodes at .3.
must mkdir -p /run/netns witness
must mount -t tmpfs tmpfs /run/netns
must ip netns add odd
must ip -batch - <<<"link set lo up
link add e type veth peer name e netns odd
addr add 10.77.0.1/24 dev e
addr add 10.77.0.3/24 dev e
link set e up"
must ip -n odd -batch - <<<"link set lo up
addr add 10.77.0.2/24 dev e
link set e up"
export PERMACODE_CLUSTER=10.77.0.1:$PORT,10.77.0.1:$((PORT + 1)),10.77.0.1:$((PORT + 2))
up() {
  local in=
  (($1 == 2)) && in="nsenter --net=/run/netns/odd"
  $in "$PC" node --insecure --data n$2 --listen 10.77.0.$1:$((PORT + $2)) --seeds $PERMACODE_CLUSTER --witness "$W/witness" --memory 256m >n$2.log 2>&1 &
  pids+=($!)
}
joined() {
  for _ in {1..90}; do
    "$PC" status --json 2>/dev/null | "$PY" -c "import json,sys; s=json.load(sys.stdin); sys.exit(len(s['nodes']) != $1 or bool(s['problems']))" 2>/dev/null && return
    sleep 1
  done
  false
}
for i in 0 1 2; do up 1 $i; done
must "$PC" init --timeout 120
must joined 3
# A group's relay is its first node that has no vote.
[[ -z ${CONTROL:-} ]] && order=(2 3) || order=(3 2)
up ${order[0]} 3
must joined 4
up ${order[1]} 4
must joined 5
for i in {5..33}; do up 3 $i; done
must joined 34
must "$PC" create user_id --as bytes --shards 256
"$PC" gateway --http 127.0.0.1:$((PORT + 38)) --flight 127.0.0.1:$((PORT + 39)) --memory 512m >g.log 2>&1 &
pids+=($!)
"$PY" - "$PC" $((PORT + 38)) <<'PY'
import glob, json, subprocess as sp, sys, threading, time, urllib.request, uuid, os, traceback
sys.excepthook = lambda *e: (traceback.print_exception(*e), os._exit(2))
def load():
    t = time.time(); body = json.dumps(dict(dictionary='user_id', max_new=999, values=['u' + uuid.uuid4().hex for _ in range(5)])).encode()
    try: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(urllib.request.Request(f'http://127.0.0.1:{sys.argv[2]}/v1/load', body, {'Content-Type': 'application/json'}), timeout=70).read(); return time.time() - t
    except OSError: return None
def loads(seconds, into):
    end = time.time() + seconds
    while time.time() < end: into.append(load()); time.sleep(.2)
strikes = lambda: {l.strip() for f in glob.glob('n[012].log') for l in open(f) if 'passes over' in l and 'Node 10.77.0.3:' in l and 'did not answer in time' in l}
loads(20, warm := []); assert warm[-1]; before = strikes()
sp.run('ip -n odd neigh replace 10.77.0.3 lladdr 02:00:00:00:00:99 nud permanent dev e'.split(), check=True)
t = threading.Thread(target=loads, args=(50, took := [])); t.start(); t0 = time.time(); looks = wrong = 0
while t.is_alive():
    s = json.loads(sp.run([sys.argv[1], 'status', '--json'], capture_output=True).stdout); down = [n['address'] for n in s['nodes'] if not n['up']]; looks += 1
    if sum(a.startswith('10.77.0.3:') for a in down) > 9: wrong += 1; print(f'{time.time() - t0:3.0f} s: {len(down)} nodes down, the cut-off one among them: {any("0.2:" in a for a in down)}. ready: {s["ready"]}.', [p[:150] for p in s['problems'] if 'ajority' in p][:1])
    time.sleep(.05)
struck = strikes() - before; print(*sorted(struck)[:2], sep='\n')
print(f'{wrong} of {looks} looks at status called ten or more sound nodes down. {len(struck)} strikes of sound nodes by the leader. {len(took)} loads, {took.count(None)} failed, the slowest took {max(filter(None, took), default=0):.1f} s.')
if wrong > 1 or len(struck) > 5: print('FAULT: sound nodes are blamed for the relay\'s link.'); sys.exit(1)
PY
