{{- $claims := compact (list "home" "data" (ternary "archive" "" (not .Values.archive.bucket)) (ternary "counter" "" .Values.durableCounter.neverRestored)) }}
{{- include "fixed" (dict "namespace" .Release.Namespace "sets" (dict .Release.Name $claims)) }}
