{{- $namespace := .Release.Namespace }}
{{- /* The controller makes the webhooks' certificate. An upgrade carries it over, also from the sixth release's Secret, so that the webhooks go on answering. */}}
{{- $tls := or (lookup "v1" "Secret" $namespace "lull-certificate").data (lookup "v1" "Secret" $namespace "lull-webhook").data dict }}
{{- $trust := "" }}
{{- with get $tls "tls.crt" }}{{ $trust = printf "caBundle: %s, " . }}{{ end }}
apiVersion: v1
kind: Secret
metadata: {name: lull-certificate, namespace: {{ quote $.Release.Namespace }}}
{{- with $tls }}
data: {{ toJson . }}
{{- end }}
---
# The controller fills these two.
apiVersion: v1
kind: ConfigMap
metadata: {name: lull-users, namespace: {{ quote $.Release.Namespace }}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: lull-nodes, namespace: {{ quote $.Release.Namespace }}}
---
{{ include "lull.account" (dict "name" "lull-control" "namespace" $namespace
  "cluster" `
  - {apiGroups: [""], resources: [nodes, namespaces], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [pods, events], verbs: [list, watch]}
  - {apiGroups: [admissionregistration.k8s.io], resources: [mutatingwebhookconfigurations], resourceNames: [lull], verbs: [get, update]}
  - {apiGroups: [batch], resources: [jobs], verbs: [get]}
  - {apiGroups: [authorization.k8s.io], resources: [subjectaccessreviews], verbs: [create]}
  - {apiGroups: [lull.example], resources: [tickets], verbs: [list, watch, delete]}
  - {apiGroups: [lull.example], resources: [tickets/status], verbs: [update]}`
  "own" `
  - {apiGroups: [""], resources: [pods], verbs: [delete]}
  - {apiGroups: [""], resources: [secrets], resourceNames: [lull-certificate], verbs: [get, update]}
  - {apiGroups: [apps], resources: [statefulsets], verbs: [list]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [lull-nodes, lull-users], verbs: [get, update, patch]}`) }}
---
apiVersion: v1
kind: Service
metadata: {name: lull-webhook, namespace: {{ quote $.Release.Namespace }}}
spec:
  selector: {lull.example/part: control}
  ports: [{port: 443, targetPort: 8443}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: lull-control, namespace: {{ quote $.Release.Namespace }}}
spec:
  replicas: 3
  selector: {matchLabels: {lull.example/part: control}}
  template:
    metadata:
      labels: {lull.example/part: control}
    spec:
      serviceAccountName: lull-control
      {{- include "lull.placement" . | nindent 6 }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - {weight: 100, podAffinityTerm: {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {lull.example/part: control}}}}
      containers:
        - name: control
          {{- include "lull.image" . | nindent 10 }}
          command: [lull-kube, control, {{ printf "--image=%s" .Values.image | quote }}, --longest-pause={{ .Values.longestPause }}, --whole-fleet-tickets={{ eq (toString .Values.wholeFleetTickets) "true" }}]
          env:
            - {{ include "lull.field" (list "POD_NAMESPACE" "metadata.namespace") }}
            - {{ include "lull.secret" (list "LULL_TICKET" "control") }}
            - {{ include "lull.secret" (list "LULL_POD_KEY" "pod-key") }}
          resources: {requests: {cpu: 20m, memory: 64Mi}}
          securityContext: {runAsUser: 65532, readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          readinessProbe: {httpGet: {port: 8443, scheme: HTTPS, path: /ready}, periodSeconds: 2}
{{- $enrolled := `{matchLabels: {lull.example/enrol: "true"}}` }}
{{- $service := printf `namespace: %q, name: lull-webhook` $namespace }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: lull}
webhooks:
  # The API server calls a webhook once, and may pick a replica whose node has just died. So each later entry tries again.
  {{- range $try := until 5 }}
  - name: pods-{{ $try }}.lull.example
    admissionReviewVersions: [v1]
    sideEffects: None
    timeoutSeconds: 2
    failurePolicy: {{ if and (eq $try 4) (eq $.Values.withoutWebhook "Refuse") }}Fail{{ else }}Ignore{{ end }}
    rules: [{operations: [CREATE], apiGroups: [""], apiVersions: [v1], resources: [pods]}]
    namespaceSelector: {{ $enrolled }}
    objectSelector: {matchExpressions: [{key: lull.example/enrol, operator: NotIn, values: ["false"]}, {key: lull.example/part, operator: DoesNotExist}]}
    clientConfig: { {{- $trust }}service: { {{- $service }}, path: /pods}}
    {{- if eq $try 0 }}
    reinvocationPolicy: IfNeeded # for the sidecars that other webhooks add
    {{- else }}
    matchConditions: [{name: not-yet-enrolled, expression: "!has(object.metadata.annotations) || !('lull.example/proof' in object.metadata.annotations)"}]
    {{- end }}
  {{- end }}
  # Evicting the leading coordinator would end the pause, so lull's own pods wait too.
  # A waiting drain asks every few seconds, so these have more tries, until a replica has had the fleet's answer.
  {{- range $name, $selector := dict "evictions" $enrolled "own-evictions" (printf `{matchLabels: {kubernetes.io/metadata.name: %q}}` $namespace) }}
  {{- range $try := until 10 }}
  - name: {{ $name }}-{{ $try }}.lull.example
    admissionReviewVersions: [v1]
    sideEffects: None
    timeoutSeconds: 2
    failurePolicy: Ignore
    rules: [{operations: [CREATE], apiGroups: [""], apiVersions: [v1], resources: [pods/eviction]}]
    namespaceSelector: {{ $selector }}
    clientConfig: { {{- $trust }}service: { {{- $service }}, path: /evictions}}
    matchConditions:
      - {name: not-yet-checked, expression: "!has(object.metadata.annotations) || !('lull.example/checked' in object.metadata.annotations)"}
      {{- if eq $name "own-evictions" }}
      - {name: lulls-own, expression: "request.name.startsWith('lull-')"}
      {{- end }}
  {{- end }}
  {{- end }}
