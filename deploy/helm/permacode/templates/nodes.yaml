{{- range $index, $zone := .Values.zones }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-zone{{ $index }}
  labels: {{- include "permacode.labels" (list $ "node") | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}
  replicas: {{ $.Values.nodes.perZone }}
  # No node is ready until most voters run.
  podManagementPolicy: Parallel
  # A rolling update would restart a node of every zone at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels:
      {{- include "permacode.labels" (list $ "node") | nindent 6 }}
      permacode.dev/zone: {{ $zone | quote }}
  template:
    metadata:
      labels:
        {{- include "permacode.labels" (list $ "node") | nindent 8 }}
        permacode.dev/zone: {{ $zone | quote }}
    spec:
      {{- include "permacode.pod" (list $ $.Values.nodes) | nindent 6 }}
      nodeSelector:
        topology.kubernetes.io/zone: {{ $zone | quote }}
      containers:
        - name: node
          {{- include "permacode.container" (list $ $.Values.nodes) | nindent 10 }}
          args:
            - node
            # Below the volume's root, which its file system owns.
            - --data=/var/lib/permacode/node
            - --listen=$(POD_NAME).{{ include "permacode.domain" $ }}:{{ $.Values.ports.node }}
            - --http=0.0.0.0:{{ $.Values.ports.nodeHttp }}
            - --seeds=$(PERMACODE_CLUSTER)
            - {{ printf "--rack=%v" $zone | quote }}
            - --memory={{ $.Values.nodes.memoryGiB }}g
            - --credential=$(PERMACODE_CREDENTIAL)
            - {{ printf "--witness=%s" ($.Values.witness.url | default "/mnt/permacode-witness") | quote }}
            {{- range $.Values.nodes.options }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: node, containerPort: {{ $.Values.ports.node }} }
            - { name: http, containerPort: {{ $.Values.ports.nodeHttp }} }
          {{- include "permacode.probes" "/ready" | nindent 10 }}
          volumeMounts:
            {{- include "permacode.mounts" $ | nindent 12 }}
            - { name: data, mountPath: /var/lib/permacode }
            {{- if $.Values.witness.claim }}
            - { name: witness, mountPath: /mnt/permacode-witness }
            {{- end }}
      volumes:
        {{- include "permacode.volumes" $ | nindent 8 }}
        {{- with $.Values.witness.claim }}
        - name: witness
          persistentVolumeClaim: { claimName: {{ quote . }} }
        {{- end }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.nodes.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ $.Values.nodes.storage }} }
---
{{- end }}
# Two nodes of different zones share shards, so they may never be evicted together.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "permacode.labels" (list . "node") | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "permacode.labels" (list . "node") | nindent 6 }}
