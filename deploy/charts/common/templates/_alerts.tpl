{{/* Prometheus has no target for a pod that no machine takes, so this tells the alerts which should run. It takes the chart's root, and their counts and labels. */}}
{{- define "expected" }}
{{- if .pods }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .root.Release.Name }}-expected
  labels: {{ toJson .root.Values.monitoring.labels }}
spec:
  groups:
    - name: noterelay-expected
      rules:
        {{- range .pods }}
        - record: noterelay:expected_pods
          expr: vector({{ .count | default 1 }})
          labels: {{ set (omit . "count") "namespace" $.root.Release.Namespace | toJson }}
        {{- end }}
{{- end }}
{{- end }}

{{- define "alerts" }}
{{- with .Values.monitoring.alerts }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $.Release.Name }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec: {{ fromYaml . | toJson }}
{{- end }}
{{- end }}
