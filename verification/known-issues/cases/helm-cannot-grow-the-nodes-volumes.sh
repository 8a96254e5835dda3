#!/usr/bin/env bash
# Raising nodes.storage makes `helm upgrade` fail, since a StatefulSet's template of claims can't change.
# Right: the upgrade passes, or docs/kubernetes.md tells how to grow a volume. CONTROL=1 raises the memory.
source verification/known-issues/cases/lib/common.sh

programs=$HOME/.cache/permacode/kubernetes/bin store=http://$(address 1) peer=http://$(address 2) api=https://$(address 0)
"$programs/etcd" --data-dir=etcd --listen-client-urls=$store --advertise-client-urls=$store --listen-peer-urls=$peer \
  --initial-advertise-peer-urls=$peer --initial-cluster=default=$peer >etcd.log 2>&1 &
echo 'only-here,test,1,system:masters' >tokens.csv
must openssl genrsa -out signing.pem 2048
await curl -fs -m 30 $store/health
"$programs/kube-apiserver" --etcd-servers=$store --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --secure-port=$P \
  --endpoint-reconciler-type=none --cert-dir=certificates --token-auth-file=tokens.csv --service-cluster-ip-range=10.0.0.0/24 \
  --service-account-issuer=$api --service-account-key-file=signing.pem --service-account-signing-key-file=signing.pem >api.log 2>&1 &
await curl -fsk -m 30 --oauth2-bearer only-here $api/readyz $api/api/v1/namespaces/default --fail-early
helm() {
  HOME=$W KUBECONFIG=$W/none "$programs/helm" --kube-apiserver=$api --kube-token=only-here --kube-insecure-skip-tls-verify \
    --namespace=default $1 permacode "$ROOT/deploy/helm/permacode" \
    --set 'image=example.com/permacode:1,zones={a,b,c},credentialSecret=node,witness.claim=witness' "${@:2}"
}
must helm install
[[ $CONTROL ]] && change=nodes.memoryGiB=32 || change=nodes.storage=1Ti
helm upgrade --set $change &>said && right
must grep -q Forbidden said
grep -q -e --cascade "$ROOT/docs/kubernetes.md" && right
fault "$(tail -1 said)"
