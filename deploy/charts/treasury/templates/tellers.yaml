{{- with .Values.tellers }}
{{- if .keySecret }}
{{- $labels := include "labels" (dict "job" "noterelay-teller" "instance" $.Release.Name) }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-tellers
spec:
  serviceName: {{ $.Release.Name }}-tellers
  replicas: {{ .hosts }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels | nindent 6 }}
  template:
    metadata:
      labels: {{ $labels | nindent 8 }}
        tellers: {{ $.Release.Name }}
      annotations:
        noterelay.example/config: {{ sha256sum $.Values.network }}
    spec:
      {{- include "pod" (dict "labels" $labels "Values" $.Values "more" .pod) | nindent 6 }}
      containers:
        - name: tellers
          args: [teller, run, --account, /config/treasury.toml, --key, /keys, --admin, "0.0.0.0:7502",
            --expect, {{ required "set tellers.accountID to the id that 'noterelay account found' printed" .accountID | quote }}]
          resources: {{ toJson .resources }}
          {{- include "member" $ | nindent 10 }}
          volumeMounts:
            - {name: keys, mountPath: /keys, readOnly: true}
            {{- include "member.mounts" $ | nindent 12 }}
      volumes:
        - {name: config, configMap: {name: {{ $.Release.Name }}}}
        - {name: keys, secret: {secretName: {{ quote .keySecret }}, defaultMode: 0440}}
        - {name: secret, secret: {secretName: {{ required "set tellers.tokenSecret to a Secret that holds token" .tokenSecret | quote }}, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: state}
      {{- include "claim" .storage | nindent 6 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-tellers
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels | nindent 6 }}
{{- end }}
{{- end }}
