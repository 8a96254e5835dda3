#!/usr/bin/env bash
# Producers keep 2,100 idle connections to a gateway, as pools do. It then hangs up on every new
# connection, also those of /health.
# Right: /health answers. CONTROL=1 has 1,900 connections.
source verification/known-issues/cases/lib/common.sh

[[ $CONTROL ]] && connections=1900 || connections=2100
ulimit -n 5000 || exit 2
start_cluster
"$PC" gateway --flight $(address 1) --http $(address 2) --memory 1g >gateway.log 2>&1 &
await curl -fs -m 30 http://$(address 2)/health
must "$PYTHON" - $((P + 2)) $connections <<'PY'
import http.client, sys
pool = [http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=60) for _ in range(int(sys.argv[2]))]
for count, connection in enumerate(pool):
    try:
        connection.request("GET", "/health")
        connection.getresponse().read()
    except ConnectionError:
        assert count > 1000
        open("refused", "w").write(str(count))
        break
PY
[[ -e refused ]] || right
fault "/health failed beside $(<refused) idle connections"
