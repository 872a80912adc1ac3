apiVersion: apps/v1
kind: Deployment
metadata: {name: lull-reader, namespace: {{ quote $.Release.Namespace }}}
spec:
  replicas: {{ .Values.readers }}
  selector: {matchLabels: {lull.example/part: reader}}
  template:
    metadata:
      labels: {lull.example/part: reader}
    spec:
      automountServiceAccountToken: false
      {{- include "lull.placement" . | nindent 6 }}
      containers:
        - name: reader
          {{- include "lull.image" . | nindent 10 }}
          command: [lull-kube, reader, --, lull, reader, "--listen=:7414", "--advertise=[$(POD_IP)]:7414"]
          env:
            - {name: LULL_HOME, value: /tmp/home}
            - {{ include "lull.secret" (list "LULL_TICKET" "reader") }}
            - {{ include "lull.field" (list "POD_IP" "status.podIP") }}
          resources: {requests: {cpu: 100m, memory: 256Mi}}
          securityContext: {runAsUser: 65532, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
