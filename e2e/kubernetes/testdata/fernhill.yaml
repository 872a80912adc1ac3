# Fernhill's workloads, as a Go template. They say nothing of lull, but for the group of members that have a Deployment each.
{{- range . }}
---
# The Service comes first, since a member looks its peers up as it starts.
apiVersion: v1
kind: Service
metadata: {name: {{ .Name }}, namespace: fernhill}
spec:
  selector: {app: {{ .Name }}}
  publishNotReadyAddresses: true
  ports: [{name: calls, port: 8000}, {name: peers, port: 8001}]
{{- end }}
{{- range . }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Name }}, namespace: fernhill}
spec:
  replicas: {{ .Replicas }}
  selector: {matchLabels: {app: {{ .Name }}}}
  template:
    metadata:
      labels: {app: {{ .Name }}}
      annotations: { {{- if ne .Name .Group }}lull.example/group: {{ .Group }}{{ end -}} }
    spec:
      nodeSelector: { {{- .Where -}} }
      enableServiceLinks: false
      securityContext: {runAsUser: 0} # for the folder of records
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: {{ .Name }}}}}
      volumes:
        - {name: records, hostPath: {path: /var/lib/fernhill, type: DirectoryOrCreate}}
        - {name: data, emptyDir: {medium: Memory}}
      containers:
        - name: main
          image: fernhill
          imagePullPolicy: Never
          command:
            - /{{ .Program }}
            - --group={{ .Group }}
            - --name=$(POD)
            - --host=$(NODE)
            - --address=$(IP):8000
            - --records=/records
            - --sample=5ms
            - --metadata=metadata-1:8000,metadata-2:8000,metadata-3:8000,metadata-4:8000,metadata-5:8000
            {{- range .Options }}
            - {{ . }}
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: GOMAXPROCS, value: "2"}
          volumeMounts: [{name: records, mountPath: /records}, {name: data, mountPath: /data}]
          resources: {requests: {cpu: {{ if eq .Program "service" }}10m{{ else }}300m{{ end }}}}
          {{- if eq .Program "service" }}
          startupProbe: {tcpSocket: {port: 8000}, periodSeconds: 2, failureThreshold: 15}
          livenessProbe: {tcpSocket: {port: 8000}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .Name }}, namespace: fernhill}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: {{ .Name }}}}
          {{- end }}
{{- end }}
