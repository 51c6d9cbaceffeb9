{{- range $name, $desk := .Values.desks }}
{{- $labels := print (include "labels" (dict "job" "noterelay-desk" "instance" $.Release.Name)) "\ndesk: " (quote $name) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-desk-{{ $name }}
spec:
  serviceName: {{ $.Release.Name }}-desk-{{ $name }}
  replicas: 1
  # Otherwise an upgrade would never replace a desk that is not ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels | nindent 6 }}
  template:
    metadata:
      labels: {{ $labels | nindent 8 }}
        release: {{ quote $.Release.Name }}
      annotations:
        noterelay.example/config: {{ sha256sum $.Values.network }}
    spec:
      {{- include "pod" (dict "labels" $labels "Values" $.Values "more" (omit ($desk.pod | default dict) "volumes")) | nindent 6 }}
      containers:
        - name: desk
          args: {{ concat (splitList " " "desk run --yield --key /secret/desk.key --listen 127.0.0.1:7500 --secret /api/secret --admin 0.0.0.0:7502") ($desk.flags | default list) | toStrings | toJson }}
          resources: {{ toJson $.Values.desk.resources }}
          {{- include "member" $ | nindent 10 }}
          volumeMounts:
            - {name: api, mountPath: /api, readOnly: true}
            {{- include "member.mounts" $ | nindent 12 }}
        {{- range $desk.software }}
        - {{ set (deepCopy .) "volumeMounts" (append (.volumeMounts | default list) (dict "name" "api" "mountPath" "/api" "readOnly" true)) | toJson }}
        {{- end }}
      volumes:
        - {name: config, configMap: {name: {{ $.Release.Name }}}}
        - {name: secret, secret: {secretName: {{ quote $desk.secret }}, defaultMode: 0440}}
        - {name: api, secret: {secretName: {{ quote $desk.secret }}, defaultMode: 0440, items: [{key: api.secret, path: secret}]}}
        {{- range ($desk.pod | default dict).volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: state}
      {{- include "claim" $.Values.desk.storage | nindent 6 }}
{{- end }}
