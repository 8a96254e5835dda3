# Kubernetes

Three defaults of an orchestrator each stopped a cluster in the rig of three zones: pods that start in the order of `/ready` never start, a name that resolves only once its pod is ready made the node exit, and with TLS a kubelet got 403 from `/ready`.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a node learn its zone? | One StatefulSet for each zone, with a fixed `--rack` | With one StatefulSet the zone must be read from the machine's labels, which takes access to the API, and the first three pods may share a zone. |
| Who restarts nodes after an upgrade? | The operator, by a loop over `/restartable` (`OnDelete`) | Three StatefulSets roll at the same time, and take two of a shard's replicas down together. A hook that does it would need the right to delete pods. |
| Who runs `init`? | The operator | A hook would found a new cluster over emptied volumes whenever the witness is lost too. |
| What may a caller with no certificate learn? | The status of `/health`, `/ready` and `/readable`, with no text | `/restartable` asks the leader, so it stays closed. |
| What does a balancer ask a gateway? | `/readable` | `/ready` fails on every gateway at once when there is no leader, though pinned reads work. |
| How long does a node wait for its name? | Two minutes, with a line in its log | For ever would hide a mistyped name from a supervisor. The wait also covers a name that still leads to the pod's old address. |

## A wrong guess

`/readable` first asked only whether the witness could be read. Its test then never failed, since a folder that is not there reads as an empty witness. It now asks whether that reading grants a lease.

## What was run

`KubernetesTest` uses Helm 4.2.0, kube-apiserver 1.34.3 and Prometheus, and took 46 s and 91 core-seconds on a busy machine. It plays the kubelet's part itself: no controller, scheduler or container runs.
