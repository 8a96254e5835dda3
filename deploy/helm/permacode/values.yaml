# docs/kubernetes.md explains these. Those that are empty here and marked "Required" have no default.

# Required. An image built from deploy/Dockerfile, with its tag.
image: ""
imagePullSecrets: []

# Required. Three or more values of the machines' label topology.kubernetes.io/zone. Never reorder them.
zones: []

# Required. A Secret whose key node.pem is a node's credential.
credentialSecret: ""

# Required: one of the two. Never restore or copy it along with the nodes' volumes.
witness:
  # An s3:// prefix.
  url: ""
  # A PersistentVolumeClaim that every zone can mount, with ReadWriteMany.
  claim: ""

clusterDomain: cluster.local

nodes:
  # Drain a node before you lower this.
  perZone: 1
  # 3 or 5. Five need two nodes in a zone, or five zones.
  voters: 3
  memoryGiB: 16
  cpu: 4
  storage: 500Gi
  storageClass: ""
  # Further options of `permacode node`.
  options: []
  # The service account, variables and Secrets give access to a witness in S3.
  serviceAccount: ""
  env: []
  envFrom: []
  tolerations: []

workers:
  # Workers need at least one root.
  replicas: 0
  # The s3:// prefixes or mounted folders that jobs may use.
  roots: []
  backupRoots: []
  memoryGiB: 8
  cpu: 4
  options: []
  # Give workers no access to the witness.
  serviceAccount: ""
  env: []
  envFrom: []
  tolerations: []
  volumes: []
  volumeMounts: []

gateway:
  replicas: 2
  memoryGiB: 2
  cpu: 1
  options: []
  serviceAccount: ""
  env: []
  envFrom: []
  tolerations: []

ports:
  node: 7000
  nodeHttp: 7001
  worker: 7100
  flight: 8815
  gatewayHttp: 8816
