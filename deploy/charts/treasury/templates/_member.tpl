{{/* What desks and tellers share. Both recover from an outage by themselves, so neither has a liveness probe. */}}
{{- define "member" -}}
{{ include "container" . }}
env:
  - {name: NOTERELAY_NETWORK, value: /config/network.toml}
  - {name: NOTERELAY_TOKEN, value: /secret/token}
  - {name: XDG_STATE_HOME, value: /state}
  # For a sandbox that does not show a container its own limit.
  - {name: GOMEMLIMIT, valueFrom: {resourceFieldRef: {resource: limits.memory}}}
ports:
  - {name: admin, containerPort: 7502}
readinessProbe: {httpGet: {path: /healthz, port: admin}, periodSeconds: 2}
{{- end }}

{{- define "member.mounts" -}}
- {name: config, mountPath: /config, readOnly: true}
- {name: secret, mountPath: /secret, readOnly: true}
- {name: state, mountPath: /state}
{{- end }}
