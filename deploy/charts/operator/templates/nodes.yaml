{{- $labels := include "labels" (dict "job" "noterelay" "instance" .Release.Name) }}

{{- /* The home volume keeps what a node writes beside its settings, such as the mark of its founding, which must outlast its data. */}}
{{- define "node.files" -}}
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
{{- with .Values.archive.secret }}
envFrom:
  - secretRef: {name: {{ quote . }}}
{{- end }}
resources: {{ toJson .Values.nodes.resources }}
workingDir: /home
volumeMounts:
  - {name: home, mountPath: /home}
  - {name: config, mountPath: /home/node.toml, subPathExpr: $(POD).toml, readOnly: true}
  - {name: data, mountPath: /data}
  {{- if not .Values.archive.bucket }}
  - {name: archive, mountPath: /archive}
  {{- end }}
  {{- if .Values.durableCounter.neverRestored }}
  - {name: counter, mountPath: /counter}
  {{- end }}
  {{- include "server.mounts" . | nindent 2 }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ len .Values.nodes.addresses }}
  # After an outage, one node can wait for another.
  podManagementPolicy: Parallel
  # Kubernetes cannot tell when a node has caught up, or whether the other operators can spare the next. See NOTES.txt.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {{ $labels | nindent 6 }}
  template:
    metadata:
      labels: {{ $labels | nindent 8 }}
      annotations: {{ include "server.annotations" . | nindent 8 }}
    spec:
      {{- include "pod" (dict "labels" $labels "Values" .Values "more" .Values.nodes.pod) | nindent 6 }}
      {{- if and .Values.founding .Release.IsInstall }}
      {{- if eq .Values.durableCounter.neverRestored .Values.durableCounter.none }}
      {{- fail "set either durableCounter.neverRestored or durableCounter.none: see \"A durable counter\" in docs/runbook.md" }}
      {{- end }}
      initContainers:
        - name: found
          args: [node, init, --config, node.toml, --if-new, --nodes, {{ len .Values.nodes.addresses | quote }}{{ if .Values.durableCounter.none }}, --no-durable-counter{{ end }}]
          {{- include "container" . | nindent 10 }}
          {{- include "node.files" . | nindent 10 }}
      {{- end }}
      containers:
        - name: node
          args: [node, run, --config, node.toml]
          {{- include "server" . | nindent 10 }}
          {{- include "node.files" . | nindent 10 }}
      volumes:
        - {name: keys, secret: {secretName: {{ quote .Values.keySecret }}, defaultMode: 0440}}
        {{- include "server.volumes" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: home}
      {{- include "claim" (dict "size" "1Gi" "class" .Values.nodes.storage.class) | nindent 6 }}
    - metadata: {name: data}
      {{- include "claim" .Values.nodes.storage | nindent 6 }}
    {{- if not .Values.archive.bucket }}
    - metadata: {name: archive}
      {{- include "claim" .Values.archive.storage | nindent 6 }}
    {{- end }}
    {{- if .Values.durableCounter.neverRestored }}
    - metadata:
        name: counter
        labels: {velero.io/exclude-from-backup: "true"}
      {{- include "claim" .Values.durableCounter.storage | nindent 6 }}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels | nindent 6 }}
---
# This gives the nodes the names by which they and the gateways find each other.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels | nindent 4 }}
{{- range $index, $address := .Values.nodes.addresses }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $index }}
  annotations: {{ merge (dict "external-dns.alpha.kubernetes.io/hostname" (regexReplaceAll ":[0-9]+$" $address "")) $.Values.nodes.service.annotations | toJson }}
spec:
  type: {{ $.Values.nodes.service.type }}
  selector:
    statefulset.kubernetes.io/pod-name: {{ $.Release.Name }}-{{ $index }}
  ports:
    - {name: relay, port: {{ regexFind "[0-9]+$" $address }}, targetPort: relay}
    {{- if $.Values.nodes.service.udp }}
    - {name: visits, port: {{ regexFind "[0-9]+$" $address }}, targetPort: 7400, protocol: UDP}
    {{- end }}
    {{- if $.Values.web.tlsSecret }}
    - {name: web, port: {{ $.Values.web.port }}, targetPort: web}
    {{- end }}
{{- end }}
