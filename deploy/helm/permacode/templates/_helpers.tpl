{{/* The labels of one kind of pod. Takes the root, and the kind. */}}
{{- define "permacode.labels" -}}
app.kubernetes.io/name: permacode
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* What follows a node's or worker's own name. */}}
{{- define "permacode.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first node of each zone in turn, and then the second. Adding nodes doesn't change them. */}}
{{- define "permacode.seeds" -}}
{{- $seeds := list }}
{{- $zones := len .Values.zones }}
{{- range $seed := until (int .Values.nodes.voters) }}
{{- $seeds = append $seeds (printf "%s-zone%d-%d.%s:%d" $.Release.Name (mod $seed $zones) (div $seed $zones) (include "permacode.domain" $) (int $.Values.ports.node)) }}
{{- end }}
{{- join "," $seeds }}
{{- end }}

{{/* What all pods have. Takes the root, and the values of that kind of pod. */}}
{{- define "permacode.pod" -}}
{{- $root := index . 0 }}{{ $own := index . 1 -}}
# A process ends by itself within 30 s of SIGTERM.
terminationGracePeriodSeconds: 35
# A service called permacode would set variables that the command reads.
enableServiceLinks: false
automountServiceAccountToken: false
serviceAccountName: {{ $own.serviceAccount | default "default" | quote }}
imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
tolerations: {{ toJson $own.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  # Otherwise each start would touch every file, and the node would check them all again.
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{/* What all containers have, with the same arguments. */}}
{{- define "permacode.container" -}}
{{- $root := index . 0 }}{{ $own := index . 1 -}}
image: {{ $root.Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- /* The room beyond --memory is for commands that an operator runs in the pod. */}}
{{- $memory := printf "%dMi" (add (mul $own.memoryGiB 1024) 512) }}
resources:
  requests: { cpu: {{ $own.cpu | quote }}, memory: {{ $memory }} }
  limits: { memory: {{ $memory }} }
envFrom: {{ toJson $own.envFrom }}
env:
  - name: POD_NAME
    valueFrom: { fieldRef: { fieldPath: metadata.name } }
  - { name: PERMACODE_CLUSTER, value: {{ include "permacode.seeds" $root | quote }} }
  - { name: PERMACODE_CREDENTIAL, value: /etc/permacode/node.pem }
  - { name: TMPDIR, value: /tmp }
  - { name: XDG_STATE_HOME, value: /tmp/state }
  {{- range $own.env }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "permacode.mounts" -}}
- { name: credential, mountPath: /etc/permacode, readOnly: true }
- { name: tmp, mountPath: /tmp }
{{- end }}

{{- define "permacode.volumes" -}}
- name: credential
  secret: { secretName: {{ .Values.credentialSecret | quote }}, defaultMode: 0440 }
- { name: tmp, emptyDir: {} }
{{- end }}

{{/* Takes the path of the check for readiness. An unready process is never restarted: it may be waiting for others. */}}
{{- define "permacode.probes" -}}
startupProbe:
  httpGet: { path: /health, port: http, scheme: HTTPS }
  periodSeconds: 1
  timeoutSeconds: 5
  failureThreshold: 600
livenessProbe:
  httpGet: { path: /health, port: http, scheme: HTTPS }
  periodSeconds: 10
  timeoutSeconds: 10
  failureThreshold: 6
readinessProbe:
  httpGet: { path: {{ . }}, port: http, scheme: HTTPS }
  periodSeconds: 2
  timeoutSeconds: 5
{{- end }}

{{/* Takes the root, and the kind of pod. */}}
{{- define "permacode.spreadOverZones" -}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "permacode.labels" . | nindent 8 }}
{{- end }}
