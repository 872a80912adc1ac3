# A coordinator, and one service with an agent beside it in each pod.
# Build the image "lull" with a static lull binary and a shell. Then:
#   kubectl apply -f lull.yaml
#   kubectl create secret generic lull \
#     --from-literal=ticket="$(kubectl exec lull-0 -- lull invite --host)"
apiVersion: v1
kind: Service
metadata: {name: lull}
spec:
  clusterIP: None # the clock's datagrams should not pass through a proxy
  selector: {app: lull}
  ports:
    - {name: calls, port: 7411, protocol: TCP}
    - {name: clock, port: 7411, protocol: UDP}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: lull}
spec:
  serviceName: lull
  selector: {matchLabels: {app: lull}}
  template:
    metadata: {labels: {app: lull}}
    spec:
      containers:
        - name: coordinator
          image: lull
          command: [lull, coordinator, --listen, ":7411", --advertise, "lull-0.lull:7411"]
          env: [{name: LULL_HOME, value: /lull}]
          volumeMounts: [{name: home, mountPath: /lull}]
  volumeClaimTemplates:
    - metadata: {name: home}
      # The limits on hits, stacks and the audit log add up to well over 1 GiB.
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 8Gi}}}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: pricing}
spec:
  replicas: 2
  selector: {matchLabels: {app: pricing}}
  template:
    metadata: {labels: {app: pricing}}
    spec:
      shareProcessNamespace: true # the agent must see the service
      volumes: [{name: lull, emptyDir: {}}]
      initContainers:
        - name: copy-lull
          image: lull
          command: [sh, -c, 'cp "$(command -v lull)" /lull/lull']
          volumeMounts: [{name: lull, mountPath: /lull}]
        # A sidecar: it starts before the service and stops after it, so the pod
        # leaves the fleet cleanly.
        - name: agent
          image: lull
          restartPolicy: Always
          command: [lull, agent, --listen, "$(POD_IP):7412", --allow-user, "1000"]
          env:
            - {name: LULL_HOME, value: /lull}
            - {name: LULL_JOIN, valueFrom: {secretKeyRef: {name: lull, key: ticket}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          securityContext: {runAsUser: 0, capabilities: {add: [SYS_PTRACE]}}
          volumeMounts: [{name: lull, mountPath: /lull}]
      containers:
        - name: pricing
          image: pricing
          command: [/lull/lull, run, --group, pricing, --probe, ":9090=http://127.0.0.1:8080/healthz", --]
          args: [/pricing, --port, "8080"]
          env: [{name: LULL_HOME, value: /lull}]
          securityContext: {runAsUser: 1000}
          volumeMounts: [{name: lull, mountPath: /lull}]
          livenessProbe: {httpGet: {port: 9090}}
          readinessProbe: {httpGet: {port: 9090}}
