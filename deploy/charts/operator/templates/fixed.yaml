{{- $claims := compact (list "home" "data" (ternary "archive" "" (not .Values.archive.bucket)) (ternary "counter" "" .Values.durableCounter.neverRestored)) }}
{{- include "fixed" (dict "namespace" .Release.Namespace "strategy" "OnDelete" "sets" (dict .Release.Name $claims)) }}
