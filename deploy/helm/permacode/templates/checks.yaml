{{- /* Refuses values with which the cluster would not start, or would not survive a zone. */}}
{{- $_ := required "Set image to one that was built from deploy/Dockerfile." .Values.image }}
{{- $_ = required "Set credentialSecret to a Secret whose key node.pem is a node's credential." .Values.credentialSecret }}
{{- if or (lt (len .Values.zones) 3) (ne (len (uniq .Values.zones)) (len .Values.zones)) }}
{{- fail "Set zones to three or more different values of the label topology.kubernetes.io/zone." }}
{{- end }}
{{- if eq (empty .Values.witness.url) (empty .Values.witness.claim) }}
{{- fail "Set either witness.url or witness.claim, to storage that is never restored along with the nodes' volumes." }}
{{- end }}
{{- if and .Values.witness.url (not (hasPrefix "s3://" .Values.witness.url)) }}
{{- fail "witness.url must start with s3://. For a folder, set witness.claim." }}
{{- end }}
{{- if or (not (has (int .Values.nodes.voters) (list 3 5))) (gt (int .Values.nodes.voters) (mul (len .Values.zones) .Values.nodes.perZone)) }}
{{- fail "nodes.voters must be 3 or 5, and no more than there are nodes." }}
{{- end }}
{{- if and .Values.workers.replicas (not (or .Values.workers.roots .Values.workers.backupRoots)) }}
{{- fail "Workers need workers.roots: the s3:// prefixes or mounted folders that jobs may use." }}
{{- end }}
{{- range $kind := list "nodes" "workers" "gateway" }}
{{- if not (regexMatch "^[1-9][0-9]*$" (toString (index $.Values $kind).memoryGiB)) }}
{{- fail (printf "%s.memoryGiB must be a whole number." $kind) }}
{{- end }}
{{- end }}
