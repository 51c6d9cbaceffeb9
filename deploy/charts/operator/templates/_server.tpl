{{/* What nodes and gateways share. */}}

{{- define "web.settings" -}}
{{- if .Values.web.tlsSecret -}}
web = ":7403"
web_cert = "/tls/tls.crt"
web_key = "/tls/tls.key"
{{- end }}
{{- end }}

{{/* Readiness is /routez: with /readyz, the operators could not reach each other after a shared outage. */}}
{{- define "server" -}}
{{ include "container" . }}
ports:
  - {name: relay, containerPort: 7400}
  - {name: admin, containerPort: 7402}
  - {name: web, containerPort: 7403}
startupProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2, failureThreshold: 300}
livenessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 20, timeoutSeconds: 15}
readinessProbe: {httpGet: {path: /routez, port: admin}, periodSeconds: 2, timeoutSeconds: 5}
{{- end }}

{{- define "server.mounts" -}}
- {name: config, mountPath: /config, readOnly: true}
- {name: keys, mountPath: /keys, readOnly: true}
{{- if .Values.web.tlsSecret }}
- {name: tls, mountPath: /tls, readOnly: true}
{{- end }}
{{- end }}

{{- define "server.volumes" -}}
- {name: config, configMap: {name: {{ .Release.Name }}}}
{{- with .Values.web.tlsSecret }}
- {name: tls, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
{{- end }}
{{- end }}

{{/* The programs read their files only when they start. */}}
{{- define "server.annotations" -}}
noterelay.example/config: {{ include (print .Template.BasePath "/config.yaml") . | sha256sum }}
{{- end }}
