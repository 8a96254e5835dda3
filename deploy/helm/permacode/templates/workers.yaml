{{- if .Values.workers.replicas }}
# Workers store nothing, but with lasting names each takes its own place in the cluster's list.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- include "permacode.labels" (list . "worker") | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.workers.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "permacode.labels" (list . "worker") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "permacode.labels" (list . "worker") | nindent 8 }}
    spec:
      {{- include "permacode.pod" (list . .Values.workers) | nindent 6 }}
      {{- include "permacode.spreadOverZones" (list . "worker") | nindent 6 }}
      containers:
        - name: worker
          {{- include "permacode.container" (list . .Values.workers) | nindent 10 }}
          args:
            - worker
            - --listen=$(POD_NAME).{{ include "permacode.domain" . }}:{{ .Values.ports.worker }}
            - --memory={{ .Values.workers.memoryGiB }}g
            - --credential=$(PERMACODE_CREDENTIAL)
            {{- range .Values.workers.roots }}
            - {{ printf "--root=%s" . | quote }}
            {{- end }}
            {{- range .Values.workers.backupRoots }}
            - {{ printf "--backup-root=%s" . | quote }}
            {{- end }}
            {{- range .Values.workers.options }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: worker, containerPort: {{ .Values.ports.worker }} }
          readinessProbe:
            tcpSocket: { port: worker }
          volumeMounts:
            {{- include "permacode.mounts" . | nindent 12 }}
            {{- range .Values.workers.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        {{- include "permacode.volumes" . | nindent 8 }}
        {{- range .Values.workers.volumes }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
