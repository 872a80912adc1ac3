{{ include "lull.account" (dict "name" "lull-node" "namespace" .Release.Namespace
  "cluster" `[{apiGroups: [""], resources: [pods, events], verbs: [list]}]` "own" "[]") }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: lull-agent, namespace: {{ quote $.Release.Namespace }}}
spec:
  selector: {matchLabels: {lull.example/part: agent}}
  template:
    metadata:
      labels: {lull.example/part: agent}
      annotations: {cluster-autoscaler.kubernetes.io/enable-ds-eviction: "true"} # so that it hands over its snapshots before its node goes
    spec:
      terminationGracePeriodSeconds: 45
      serviceAccountName: lull-node
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      priorityClassName: system-node-critical
      nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: amd64}
      tolerations: [{operator: Exists}]
      hostPID: true # the agent traces every enrolled container
      hostNetwork: true # the clock's datagrams take the shortest way, and a gate finds its node
      dnsPolicy: ClusterFirstWithHostNet
      volumes:
        - {name: state, hostPath: {path: /var/lib/lull, type: DirectoryOrCreate}}
        - {name: shared, hostPath: {path: /dev/shm}}
        - {name: nri, hostPath: {path: /var/run/nri, type: DirectoryOrCreate}}
      containers:
        - name: agent
          {{- include "lull.image" . | nindent 10 }}
          command: [lull, agent, --name=$(NODE), "--listen=[$(NODE_IP)]:7412", --pod-dir=/dev/shm/lull-pods, {{ printf "--disk=%s" .Values.storage.eachNode | quote }}]
          env:
            - {name: LULL_HOME, value: /var/lib/lull/agent}
            - {name: LULL_DISK_RESERVE, value: {{ quote .Values.storage.nodeReserve }}}
            - {{ include "lull.secret" (list "LULL_JOIN" "host") }}
            - {{ include "lull.secret" (list "LULL_POD_KEY" "pod-key") }}
            - {{ include "lull.field" (list "NODE" "spec.nodeName") }}
            - {{ include "lull.field" (list "NODE_IP" "status.hostIP") }}
          resources: {requests: {cpu: 100m, memory: 64Mi}}
          securityContext:
            # To trace services; to read their seccomp filters; to keep their connections alive in a pause, and fence a lost node; to fork them quickly on a busy node.
            capabilities: {add: [SYS_PTRACE, SYS_ADMIN, NET_ADMIN, SYS_NICE]}
            appArmorProfile: {type: Unconfined}
          volumeMounts: [{name: state, mountPath: /var/lib/lull}, {name: shared, mountPath: /dev/shm}]
        - name: node
          {{- include "lull.image" . | nindent 10 }}
          command: [lull-kube, node, $(NODE)]
          env:
            - {{ include "lull.field" (list "NODE" "spec.nodeName") }}
            - {{ include "lull.secret" (list "LULL_POD_KEY" "pod-key") }}
          resources: {requests: {cpu: 10m, memory: 32Mi}}
          securityContext: {{ include "lull.ender" . }}
          readinessProbe: {httpGet: {port: 7413, path: /ready}, periodSeconds: 2}
          volumeMounts: [{name: state, mountPath: /var/lib/lull}, {name: shared, mountPath: /dev/shm}, {name: nri, mountPath: /var/run/nri}]
---
# An arm64 node has no agent, but its enrolled pods' grace periods are lengthened too, and must be ended.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: lull-grace, namespace: {{ quote $.Release.Namespace }}}
spec:
  selector: {matchLabels: {lull.example/part: grace}}
  template:
    metadata:
      labels: {lull.example/part: grace}
    spec:
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {kubernetes.io/os: linux, kubernetes.io/arch: arm64}
      tolerations: [{operator: Exists}]
      hostPID: true
      hostNetwork: true
      containers:
        - name: grace
          {{- include "lull.image" . | nindent 10 }}
          command: [lull-pod, end]
          env:
            - {{ include "lull.secret" (list "LULL_POD_KEY" "pod-key") }}
          resources: {requests: {cpu: 10m, memory: 16Mi}}
          securityContext: {{ include "lull.ender" . }}
