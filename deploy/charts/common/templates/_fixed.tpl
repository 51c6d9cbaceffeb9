{{/*
Kubernetes lets nobody change a StatefulSet's claims or its podManagementPolicy, and Helm would learn that only after it had
written the ConfigMap, which the old pods could not start with. So this refuses first. Nor can Helm take a set off
RollingUpdate. It takes the namespace, each set's claims by its name, and their updateStrategy.
*/}}
{{- define "fixed" }}
{{- $changed := list }}
{{- range $name, $claims := .sets }}
{{- with (lookup "apps/v1" "StatefulSet" $.namespace $name).spec }}
{{- $present := list }}
{{- range .volumeClaimTemplates }}
{{- $present = append $present .metadata.name }}
{{- end }}
{{- if or (ne .podManagementPolicy "Parallel") (ne .updateStrategy.type $.strategy) (ne (join " " $present) (join " " $claims)) }}
{{- $changed = append $changed $name }}
{{- end }}
{{- end }}
{{- end }}
{{- if $changed }}
{{- fail (printf "nothing was changed, since Kubernetes cannot make this change in place. Run 'kubectl delete statefulset --namespace %s --cascade=orphan %s', which leaves the pods and volumes, and upgrade again. See \"Changing volumes\" in docs/deploying.md" .namespace (join " " $changed)) }}
{{- end }}
{{- end }}
