{{- $sets := dict }}
{{- range $name, $_ := .Values.desks }}
{{- $sets = set $sets (printf "%s-desk-%s" $.Release.Name $name) (list "state") }}
{{- end }}
{{- include "fixed" (dict "namespace" .Release.Namespace "strategy" "RollingUpdate" "sets" $sets) }}
