# Ordinary manifests, as a Go template. Each pod passes the "restricted" level, and says nothing of lull.
{{- range .Workloads }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Name }}, namespace: {{ $.Namespace }}}
spec:
  replicas: {{ or .Replicas 1 }}
  selector: {matchLabels: {app: {{ .Name }}}}
  template:
    metadata:
      labels: {app: {{ .Name }}, {{ .Labels }}}
    spec:
      terminationGracePeriodSeconds: 5
      nodeSelector: { {{- with .Node }}kubernetes.io/hostname: {{ . }}{{ end -}} }
      securityContext: {runAsNonRoot: true, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: {{ .Name }}}}}
      {{- if .Sidecar }}
      initContainers:
        - name: proxy
          image: busybox
          imagePullPolicy: Never
          restartPolicy: Always
          command: [sh, -c, "trap exit TERM; while :; do sleep 1; done"]
          securityContext: {runAsUser: 1337, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      {{- end }}
      containers:
        - name: shop
          image: shop
          imagePullPolicy: Never
          command: {{ or .Command "null" }}
          env: [{{ .Env }}]
          ports: [{name: web, containerPort: 8080}]
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          resources: {requests: {cpu: 5m, memory: 16Mi}, limits: {memory: {{ or .Memory "512Mi" }}}}
          lifecycle: {preStop: {sleep: {seconds: 2}}}
          {{- if .Probe }}
          startupProbe: { {{- .Probe }}, periodSeconds: 1, failureThreshold: 10}
          livenessProbe: { {{- .Probe }}, periodSeconds: 3, failureThreshold: 1}
          readinessProbe: { {{- or .Readiness .Probe }}, periodSeconds: 3, failureThreshold: 1}
          {{- end }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ .Name }}, namespace: {{ $.Namespace }}}
spec:
  selector: {app: {{ .Name }}}
  ports: [{port: 80, targetPort: web}]
{{- end }}
