apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  network.toml: {{ .Values.network | toJson }}
  treasury.toml: {{ .Values.account | toJson }}
