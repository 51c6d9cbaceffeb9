{{- if .Values.monitoring.podMonitor }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  jobLabel: app.kubernetes.io/name
  podTargetLabels: [desk, tellers]
  selector:
    matchLabels: {app.kubernetes.io/instance: {{ .Release.Name }}}
  podMetricsEndpoints: [{port: admin, interval: 15s}]
{{- end }}
{{- include "alerts" . }}
