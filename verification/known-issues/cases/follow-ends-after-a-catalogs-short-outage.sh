#!/usr/bin/env bash
# A REST catalog fails the renewal of a token, which then expires. `load --follow` ends with "Not
# authorized", though its credential is good.
# Right: it opens the catalog afresh, and goes on. CONTROL=1 lets the renewal pass.
source verification/known-issues/cases/lib/common.sh
source "$LIB/tables.sh"

start_cluster
add_events ann
cat >rest.py <<'PY'
import http.server, json, os, sqlite3, sys, uuid
tokens, refusals = [], []

class Catalog(http.server.BaseHTTPRequestHandler):
    def error(self, code, kind): return code, {"error": {"code": code, "type": kind, "message": kind}}

    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path = self.path.split("?")[0]
        if path == "/v1/oauth/tokens":
            if tokens and not os.path.exists("expired"):
                open("renewing", "w").close()
                if not os.environ["CONTROL"]: return self.error(500, "ServiceFailureException")
            tokens.append(uuid.uuid4().hex)
            return 200, {"access_token": tokens[-1], "token_type": "bearer", "expires_in": 5 if len(tokens) == 1 else 3600}
        if self.headers.get("Authorization", "")[len("Bearer "):] not in tokens[os.path.exists("expired"):]:
            return self.error(401, "NotAuthorizedException")
        if path == "/v1/config": return 200, {"defaults": {}, "overrides": {}}
        [(place,)] = sqlite3.connect("catalog.db", timeout=60).execute(
            "select metadata_location from iceberg_tables where table_name = 'events'")
        return 200, {"metadata-location": place, "metadata": json.load(open(place.removeprefix("file://")))}

    def serve(self):
        status, body = self.answer()
        data = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", len(data))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_POST = serve

http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Catalog).serve_forever()
PY
"$PYTHON" rest.py $((P + 10)) 2>rest.log &
await curl -s -m 30 http://$(address 10)/v1/config
printf 'spark.sql.catalog.far.%s\n' type=rest uri=http://$(address 10) credential=job:lasting >>catalogs.properties
"$PC" load d iceberg://far/db.events --column value --out $CODED --follow --every 1 --memory 512m >follower.log 2>&1 &
follower=$!
await test -e renewing
await grep -q '^Brought' follower.log
# The catalog's client has then made all of its tries.
sleep 15
touch expired
add_events bob
has_gone_on() { (($(grep -c '^Brought' follower.log) > 1)); }
has_settled() { has_gone_on || ! runs $follower; }
await has_settled
has_gone_on && right
must grep -qi authorized follower.log
fault "$(tail -1 follower.log)"
