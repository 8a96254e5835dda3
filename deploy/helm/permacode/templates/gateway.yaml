{{- if .Values.gateway.replicas }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "permacode.labels" (list . "gateway") | nindent 4 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels: {{- include "permacode.labels" (list . "gateway") | nindent 6 }}
  template:
    metadata:
      labels: {{- include "permacode.labels" (list . "gateway") | nindent 8 }}
    spec:
      {{- include "permacode.pod" (list . .Values.gateway) | nindent 6 }}
      {{- include "permacode.spreadOverZones" (list . "gateway") | nindent 6 }}
      containers:
        - name: gateway
          {{- include "permacode.container" (list . .Values.gateway) | nindent 10 }}
          args:
            - gateway
            - --flight=0.0.0.0:{{ .Values.ports.flight }}
            - --http=0.0.0.0:{{ .Values.ports.gatewayHttp }}
            - --memory={{ .Values.gateway.memoryGiB }}g
            - --credential=$(PERMACODE_CREDENTIAL)
            {{- range .Values.gateway.options }}
            - {{ quote . }}
            {{- end }}
          ports:
            - { name: flight, containerPort: {{ .Values.ports.flight }} }
            - { name: http, containerPort: {{ .Values.ports.gatewayHttp }} }
          {{- /* With /ready, the loss of the leader would take every gateway out, and reads with them. */}}
          {{- include "permacode.probes" "/readable" | nindent 10 }}
          volumeMounts: {{- include "permacode.mounts" . | nindent 12 }}
      volumes: {{- include "permacode.volumes" . | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "permacode.labels" (list . "gateway") | nindent 4 }}
spec:
  # A Python call is quicker if all of its connections reach one gateway.
  sessionAffinity: ClientIP
  selector: {{- include "permacode.labels" (list . "gateway") | nindent 4 }}
  ports:
    - { name: flight, port: {{ .Values.ports.flight }}, targetPort: flight }
    - { name: http, port: {{ .Values.ports.gatewayHttp }}, targetPort: http }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "permacode.labels" (list . "gateway") | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "permacode.labels" (list . "gateway") | nindent 6 }}
{{- end }}
