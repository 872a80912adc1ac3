{{- define "lull.image" -}}
image: {{ quote .Values.image }}
imagePullPolicy: IfNotPresent
{{- end }}

{{/* Where a pod other than an agent's runs. */}}
{{- define "lull.placement" -}}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
nodeSelector: {{ merge (dict "kubernetes.io/os" "linux" "kubernetes.io/arch" "amd64") .Values.nodeSelector | toJson }}
tolerations: {{ toJson .Values.tolerations }}
{{- end }}

{{/* Empty unless a toleration covers a taint: (list TOLERATIONS TAINT). */}}
{{- define "lull.tolerates" -}}
{{- $taint := index . 1 }}
{{- range index . 0 }}
{{- $isAimed := and (eq (.key | default $taint.key) $taint.key) (eq (.effect | default $taint.effect) $taint.effect) }}
{{- if and $isAimed (or (eq (.operator | default "") "Exists") (eq (.value | default "") ($taint.value | default ""))) }}yes{{ end }}
{{- end }}
{{- end }}

{{/* The rights with which a node reads the notes of containers that are stopping, and ends those containers. */}}
{{- define "lull.ender" -}}
{allowPrivilegeEscalation: false, capabilities: {drop: [ALL], add: [KILL, SYS_PTRACE]}, appArmorProfile: {type: Unconfined}}
{{- end }}

{{/* An environment variable from the Secret that the first coordinator fills: (list VARIABLE KEY). */}}
{{- define "lull.secret" -}}
{name: {{ index . 0 }}, valueFrom: {secretKeyRef: {name: lull-tickets, key: {{ index . 1 }}}}}
{{- end }}

{{/* An environment variable from a field of the pod: (list VARIABLE FIELD). */}}
{{- define "lull.field" -}}
{name: {{ index . 0 }}, valueFrom: {fieldRef: {fieldPath: {{ index . 1 }}}}}
{{- end }}

{{/* A service account with rights in the cluster and in lull's namespace: (dict "name" "namespace" "cluster" "own"). */}}
{{- define "lull.account" -}}
{{- $own := pick . "name" "namespace" | toJson -}}
apiVersion: v1
kind: ServiceAccount
metadata: {{ $own }}
{{- range $kind, $rules := dict "ClusterRole" .cluster "Role" .own }}
{{- $metadata := ternary $own (pick $ "name" | toJson) (eq $kind "Role") }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata: {{ $metadata }}
rules: {{ $rules }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata: {{ $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $.name }}}
subjects: [{kind: ServiceAccount, name: {{ $.name }}, namespace: {{ quote $.namespace }}}]
{{- end }}
{{- end }}
