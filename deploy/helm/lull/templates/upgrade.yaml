{{- /* Kubernetes gave a StatefulSet with rolling updates a field that OnDelete forbids, and that Helm's own update cannot remove. */}}
{{- if eq (dig "spec" "updateStrategy" "type" "" (lookup "apps/v1" "StatefulSet" .Release.Namespace "lull-a")) "RollingUpdate" }}
{{- $hook := dict "helm.sh/hook" "pre-upgrade" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{ include "lull.account" (dict "name" "lull-upgrade" "namespace" .Release.Namespace "annotations" (merge (dict "helm.sh/hook-weight" "-1") $hook)
  "cluster" "[]" "own" `[{apiGroups: [apps], resources: [statefulsets], resourceNames: [lull-a, lull-b, lull-c], verbs: [patch]}]`) }}
---
apiVersion: batch/v1
kind: Job
metadata: {name: lull-upgrade, annotations: {{ toJson $hook }}}
spec:
  template:
    metadata:
      labels: {lull.example/part: upgrade}
    spec:
      serviceAccountName: lull-upgrade
      restartPolicy: OnFailure
      {{- include "lull.placement" . | nindent 6 }}
      containers:
        - name: upgrade
          {{- include "lull.image" . | nindent 10 }}
          command: [lull-kube, end-rolling-updates, lull-c, lull-b, lull-a]
          env:
            - {{ include "lull.field" (list "POD_NAMESPACE" "metadata.namespace") }}
          securityContext: {runAsUser: 65532, readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
{{- end }}
