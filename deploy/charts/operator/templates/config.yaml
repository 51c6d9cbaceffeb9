apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  network.toml: {{ .Values.network | toJson }}
  {{- with .Values.web.directory }}
  directory.json: {{ toJson . }}
  {{- end }}
  {{- $name := .Release.Name }}
  {{- /* A pod with no CPU limit sees all of its machine's cores. One that requests none is left to count those. */}}
  {{- $loops := int .Values.nodes.loops }}
  {{- $cpu := dig "requests" "cpu" "" (default dict .Values.nodes.resources) | toString }}
  {{- if and (not $loops) $cpu }}
  {{- $cores := divf (trimSuffix "m" $cpu) (ternary 1000 1 (hasSuffix "m" $cpu)) }}
  {{- $loops = divf $cores 2 | int | max 1 | min 8 }}
  {{- end }}
  {{- range $index, $address := .Values.nodes.addresses }}
  {{- $siblings := list }}
  {{- range without (until (len $.Values.nodes.addresses)) $index }}
  {{- $siblings = append $siblings (printf "%s-%d.%s:7401" $name . $name) }}
  {{- end }}
  {{ $name }}-{{ $index }}.toml: |
    network = "/config/network.toml"
    key = "/keys/operator.key"
    index = {{ $index }}
    listen = ":7400"
    advertise = {{ quote $address }}
    gossip = "{{ $name }}-{{ $index }}.{{ $name }}:7401"
    join = {{ toJson $siblings }}
    admin = "0.0.0.0:7402"
    loops = {{ $loops }}
    data = "/data/node"
    archive = {{ $.Values.archive.bucket | default "/archive/packs" | quote }}
    {{- if $.Values.durableCounter.neverRestored }}
    durable_counter = "/counter"
    {{- end }}
    {{- if $.Values.web.directory }}
    directory = "/config/directory.json"
    {{- end }}
    {{- include "web.settings" $ | nindent 4 }}
    {{- $.Values.nodes.settings | nindent 4 }}
  {{- end }}
  {{- if .Values.gateways.replicas }}
  {{- $nodes := list }}
  {{- range until (len .Values.nodes.addresses) }}
  {{- $nodes = append $nodes (printf "%s-%d.%s:7400" $name . $name) }}
  {{- end }}
  gateway.toml: |
    network = "/config/network.toml"
    key = "/keys/gateway.key"
    appointment = {{ (fromToml .Values.gateways.config).appointment | required "give --set-file gateways.config=FILE, the gateway.toml that 'noterelay gateway new' wrote" | quote }}
    listen = ":7400"
    nodes = {{ toJson $nodes }}
    admin = "0.0.0.0:7402"
    {{- include "web.settings" . | nindent 4 }}
  {{- end }}
