#!/usr/bin/env bash
# Kubernetes sends SIGTERM to a pod while it takes it out of its Service, so calls still arrive for a
# moment. An idle gateway refuses them at once, and the chart has no preStop pause.
# Right: either of those pauses. CONTROL=1 sends no signal.
source verification/known-issues/cases/lib/common.sh

grep -q preStop "$ROOT/deploy/helm/permacode/templates/gateway.yaml" && right
start_cluster
must pc load d - --memory 256m <<<ann
"$PC" gateway --flight $(address 10) --http $(address 11) --memory 512m >gateway.log 2>&1 &
gateway=$!
call() { curl -fsS -m 60 -o /dev/null --json '{"dictionary": "d", "values": ["ann"]}' http://$(address 11)/v1/encode; }
await call
[[ $CONTROL ]] || kill -TERM $gateway
for _ in {1..30}; do
  sleep 0.1
  call || fault "a call just after the signal failed"
done
right
