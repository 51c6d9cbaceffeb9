{{- define "servers" -}}
matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}}
matchExpressions:
  - {key: app.kubernetes.io/name, operator: In, values: [noterelay, noterelay-gateway]}
{{- end }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector: {{ include "servers" . | nindent 4 }}
  ingress:
    - ports: [{port: relay}, {port: 7400, protocol: UDP}, {port: web}]
    - ports: [{port: 7401, protocol: TCP}, {port: 7401, protocol: UDP}]
      from:
        - podSelector: {{ include "servers" . | nindent 12 }}
    - ports: [{port: admin}]
      from:
        - namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ quote .Values.monitoring.namespace }}}}
{{- if .Values.monitoring.podMonitor }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  jobLabel: app.kubernetes.io/name
  selector: {{ include "servers" . | nindent 4 }}
  podMetricsEndpoints: [{port: admin, interval: 15s}]
{{- $pods := list }}
{{- range until (len .Values.nodes.addresses) }}
{{- $pods = append $pods (dict "job" "noterelay" "pod" (printf "%s-%d" $.Release.Name .)) }}
{{- end }}
{{- with .Values.gateways.replicas }}
{{- $pods = append $pods (dict "job" "noterelay-gateway" "release" $.Release.Name "count" .) }}
{{- end }}
{{- include "expected" (dict "root" . "pods" $pods) }}
{{- end }}
{{- include "alerts" . }}
