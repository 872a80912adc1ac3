{{- $nodeList := lookup "v1" "Node" "" "" }}
{{- $claims := or .Values.storage.className (empty $nodeList) }}{{/* `helm template` sees no cluster, which is no sign that it lacks a default class. */}}
{{- range (lookup "storage.k8s.io/v1" "StorageClass" "" "").items }}
{{- $claims = or $claims (eq (dig "metadata" "annotations" "storageclass.kubernetes.io/is-default-class" "" .) "true") }}
{{- end }}
{{- if and .Values.storage.nodeDisk .Values.storage.className }}
{{- fail "storage.nodeDisk and storage.className name two places for the coordinators' state. Set only one." }}
{{- end }}
{{- $claims = and $claims (not .Values.storage.nodeDisk) }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace "lull-a" }}{{/* An upgrade leaves the homes where they are. */}}
{{- $claims = .spec.volumeClaimTemplates }}
{{- end }}
{{- $count := int (.Values.coordinators | default 3) }}
{{- $nodes := $nodeList.items | default list }}
{{- if lookup "apps/v1" "StatefulSet" .Release.Namespace "lull-a" }}{{/* An upgrade keeps their number. */}}
{{- $count = ternary 1 3 (empty (or (lookup "apps/v1" "StatefulSet" .Release.Namespace "lull-b") (lookup "apps/v1" "StatefulSet" .Release.Namespace "lull-c"))) }}
{{- if ne (int (.Values.coordinators | default $count)) (int $count) }}
{{- fail (printf "lull was installed with coordinators=%d, and that number cannot be changed." $count) }}
{{- end }}
{{- else if and (not .Values.coordinators) (has (len $nodes) (list 1 2)) }}
{{- fail (printf "lull's three coordinators need a node each, and this cluster has %d. Add --set coordinators=1, or --set coordinators=3 if more nodes will come." (len $nodes)) }}
{{- end }}
{{- $onlyCopy := and (eq (int $count) 1) (not $claims) }}{{/* One node's disk has all that the fleet stores. */}}
{{- range $node := $nodes }}
{{- if and $onlyCopy $.Release.IsUpgrade (hasKey $node.metadata.labels "lull.example/coordinator-a") }}
{{- range $label, $value := $.Values.nodeSelector }}
{{- if ne (get $node.metadata.labels $label) (toString $value) }}
{{- fail (printf "The only coordinator has its state on the disk of %s, which lacks the label %s=%v." $node.metadata.name $label $value) }}
{{- end }}
{{- end }}
{{- $repels := dig "spec" "unschedulable" false $node }}
{{- range dig "spec" "taints" list $node }}
{{- $repels = or $repels (not (include "lull.tolerates" (list $.Values.tolerations .))) }}
{{- end }}
{{- range dig "spec" "template" "spec" "containers" list (lookup "apps/v1" "StatefulSet" $.Release.Namespace "lull-a") }}
{{- if and $repels (ne .image $.Values.image) }}{{/* Its pod would wait, and new agents cannot join an older release. */}}
{{- fail (printf "The only coordinator has its state on the disk of %s, which keeps new pods away. Uncordon that node, and remove its taints or add them to the value tolerations." $node.metadata.name) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
# The first coordinator fills this.
apiVersion: v1
kind: Secret
metadata: {name: lull-tickets, namespace: {{ quote $.Release.Namespace }}}
---
{{ include "lull.account" (dict "name" "lull-coordinator" "namespace" .Release.Namespace
  "cluster" (printf `[{apiGroups: [""], resources: [nodes], verbs: [get%s]}]` (ternary ", list, patch" "" (not $claims)))
  "own" `
  - {apiGroups: [""], resources: [secrets], resourceNames: [lull-tickets], verbs: [get, update]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [lull-nodes], verbs: [get]}`) }}
---
apiVersion: v1
kind: Service
metadata: {name: lull, namespace: {{ quote $.Release.Namespace }}}
spec:
  clusterIP: None # the clock's datagrams should not pass through a proxy
  publishNotReadyAddresses: true
  selector: {lull.example/part: coordinator}
  ports:
    - {name: calls, port: 7411, protocol: TCP}
    - {name: clock, port: 7411, protocol: UDP}
{{- if or (gt $count 1) $onlyCopy }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: lull-coordinators, namespace: {{ quote $.Release.Namespace }}}
spec:
  minAvailable: {{ min $count 2 }}
  selector: {matchLabels: {lull.example/part: coordinator}}
{{- end }}
{{- $addresses := dict }}
{{- range slice (list "a" "b" "c") 0 $count }}
{{- $_ := set $addresses . (printf "lull-%s-0.lull.%s.svc.%s:7411" . $.Release.Namespace $.Values.clusterDomain) }}
{{- end }}
{{- range $name, $address := $addresses }}
---
# Each coordinator has a StatefulSet of its own, so that each can prefer the node that has its home.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: lull-{{ $name }}
  namespace: {{ quote $.Release.Namespace }}
  labels: {lull.example/part: coordinator}
spec:
  serviceName: lull
  podManagementPolicy: Parallel
  updateStrategy: {type: OnDelete} # lull-control replaces them, one at a time
  selector: {matchLabels: {lull.example/coordinator: {{ $name }}}}
  template:
    metadata:
      labels: {lull.example/part: coordinator, lull.example/coordinator: {{ $name }}}
    spec:
      serviceAccountName: lull-coordinator
      terminationGracePeriodSeconds: 300 # a leader first stores the snapshots that are on their way
      {{- include "lull.placement" $ | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {lull.example/part: coordinator}}}
        nodeAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - {weight: 100, preference: {matchExpressions: [{key: lull.example/coordinator-{{ $name }}, operator: Exists}]}}
      containers:
        - name: coordinator
          {{- include "lull.image" $ | nindent 10 }}
          command:
            - lull-kube
            - coordinator
            - --name={{ $name }}
            - --founder={{ eq $name "a" }}
            - --address={{ $address }}
            - --ip=$(POD_IP)
            - --addresses={{ values $addresses | sortAlpha | join "," }}
            - --node={{ if not $claims }}$(NODE){{ end }}
            - --
            - lull
            - coordinator
            - --listen=:7411
            - --gone-check=lull-kube gone
            - --advertise={{ $address }}
            {{- range $.Values.coordinatorOptions }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: LULL_HOME, value: /tmp/home} # lull-kube links it to the home, for `kubectl exec`
            {{- if not $claims }}
            - {name: LULL_DISK_RESERVE, value: {{ quote $.Values.storage.nodeReserve }}}
            {{- end }}
            - {{ include "lull.field" (list "POD_NAMESPACE" "metadata.namespace") }}
            - {{ include "lull.field" (list "NODE" "spec.nodeName") }}
            - {{ include "lull.field" (list "POD_IP" "status.podIP") }}
          resources: {requests: {cpu: 100m, memory: 256Mi}}
          readinessProbe: {httpGet: {port: 7415}, periodSeconds: 2, timeoutSeconds: 2, successThreshold: 2}
          volumeMounts: [{name: home, mountPath: /var/lib/lull}]
  {{- if $claims }}
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Delete}
  volumeClaimTemplates:
    - metadata: {name: home}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $.Values.storage.size }}}}
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- else }}
      volumes: [{name: home, hostPath: {path: /var/lib/lull/coordinators, type: DirectoryOrCreate}}]
  {{- end }}
{{- end }}
