{{- /* `helm template` prints hooks like any other object, and kubectl would run this one at once. It alone sees no cluster. */}}
{{- if or .Values.uninstallHook (lookup "v1" "Node" "" "") }}
{{ include "lull.account" (dict "name" "lull-uninstall" "namespace" .Release.Namespace
  "cluster" `
  - {apiGroups: [""], resources: [nodes], verbs: [list, patch]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
  - {apiGroups: [admissionregistration.k8s.io], resources: [mutatingwebhookconfigurations], resourceNames: [lull], verbs: [delete]}`
  "own" `
  - {apiGroups: [""], resources: [pods], verbs: [list, create, deletecollection]}
  - {apiGroups: [apps], resources: [daemonsets], resourceNames: [lull-agent], verbs: [delete]}
  - {apiGroups: [apps], resources: [statefulsets], verbs: [deletecollection]}`) }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: lull-uninstall
  namespace: {{ quote $.Release.Namespace }}
  annotations: {helm.sh/hook: pre-delete, helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded"}
spec:
  backoffLimit: 0 # a refusal fails `helm uninstall` at once, and the Job stays with its log
  template:
    metadata:
      labels: {lull.example/part: uninstall}
    spec:
      serviceAccountName: lull-uninstall
      restartPolicy: Never
      {{- include "lull.placement" . | nindent 6 }}
      containers:
        - name: uninstall
          {{- include "lull.image" . | nindent 10 }}
          command: [lull-kube, uninstall, {{ quote .Values.image }}]
          env:
            - {{ include "lull.field" (list "POD_NAMESPACE" "metadata.namespace") }}
            - {name: LULL_TICKET, valueFrom: {secretKeyRef: {name: lull-tickets, key: control, optional: true}}}
          securityContext: {runAsUser: 65532, readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
{{- end }}
