{{- if .Values.gateways.replicas }}
{{- $labels := include "labels" (dict "job" "noterelay-gateway" "instance" .Release.Name) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateways.replicas }}
  # Each has a machine of its own, so there may be none for one more.
  strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 1}}
  selector:
    matchLabels: {{ $labels | nindent 6 }}
  template:
    metadata:
      labels: {{ $labels | nindent 8 }}
      annotations: {{ include "server.annotations" . | nindent 8 }}
    spec:
      {{- include "pod" (dict "labels" $labels "Values" .Values "more" .Values.gateways.pod) | nindent 6 }}
      containers:
        - name: gateway
          args: [gateway, run, --config, /config/gateway.toml]
          resources: {{ toJson .Values.gateways.resources }}
          {{- include "server" . | nindent 10 }}
          volumeMounts: {{ include "server.mounts" . | nindent 12 }}
      volumes:
        - {name: keys, secret: {secretName: {{ required "set gateways.keySecret to a Secret that holds gateway.key" .Values.gateways.keySecret | quote }}, defaultMode: 0440}}
        {{- include "server.volumes" . | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-gateway
  annotations: {{ toJson .Values.gateways.service.annotations }}
spec:
  type: {{ .Values.gateways.service.type }}
  selector: {{ $labels | nindent 4 }}
  ports:
    - {name: relay, port: {{ .Values.gateways.port }}, targetPort: relay}
    {{- if .Values.gateways.service.udp }}
    - {name: visits, port: {{ .Values.gateways.port }}, targetPort: 7400, protocol: UDP}
    {{- end }}
    {{- if .Values.web.tlsSecret }}
    - {name: web, port: {{ .Values.web.port }}, targetPort: web}
    {{- end }}
{{- end }}
