{{- define "labels" -}}
app.kubernetes.io/name: {{ .job }}
app.kubernetes.io/instance: {{ .instance }}
{{- end }}

{{/* The parts of a pod's spec that all share. It takes its labels, the chart's Values, and the user's additions. */}}
{{- define "pod" -}}
{{ mergeOverwrite (include "pod.defaults" . | fromYaml) (.more | default dict) | toYaml }}
{{- end }}

{{- define "pod.defaults" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ .Values.imagePullSecrets | toJson }}
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{ .labels | nindent 12 }}
{{- end }}

{{- define "container" -}}
image: {{ .Values.image | quote }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{- define "claim" -}}
spec:
  accessModes: [ReadWriteOnce]
  {{- with .class }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources: {requests: {storage: {{ quote .size }}}}
{{- end }}
