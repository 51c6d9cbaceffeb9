{{- if .Values.monitoring.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  jobLabel: app.kubernetes.io/name
  podTargetLabels: [release, desk, tellers]
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}}
  podMetricsEndpoints: [{port: admin, interval: 15s}]
{{- $pods := list }}
{{- range $name, $_ := .Values.desks }}
{{- $pods = append $pods (dict "job" "noterelay-desk" "release" $.Release.Name "desk" $name) }}
{{- end }}
{{- if .Values.tellers.keySecret }}
{{- $pods = append $pods (dict "job" "noterelay-teller" "tellers" .Release.Name "count" .Values.tellers.hosts) }}
{{- end }}
{{- include "expected" (dict "root" . "pods" $pods) }}
{{- end }}
{{- include "alerts" . }}
