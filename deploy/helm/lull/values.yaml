# The image that scripts/image writes.
image: lull:dev
imagePullSecrets: []

# 3 outlast the loss of a node. 1 is for a cluster of fewer than three nodes. It cannot be changed after the installation.
# With no value there are 3, and a smaller cluster is refused at once.
coordinators: null
# More options of `lull coordinator`, such as --tightest-timeout=200ms.
coordinatorOptions: []
storage:
  # The class of the coordinators' volumes. With none, the cluster's default class is used. If `helm install` finds no such class, the nodes' own disks are.
  className: ""
  # Use the nodes' own disks in any case. It is off because a coordinator's state then goes with its node. Turn it on if the cluster
  # has no default class and you render the chart with `helm template`, which cannot see that. See journal/switches.md.
  nodeDisk: false
  # A coordinator's volume has binaries and hits' stacks. It takes snapshots only while the nodes cannot. A small team needs 20Gi.
  size: 64Gi
  # The most of each node's disk that snapshots and logpoints' hits take, with the second copies of other nodes'.
  eachNode: 20GB
  # lull leaves this much of a node's disk free. Keep it above kubelet's eviction thresholds, which are 10% and 15% by default.
  nodeReserve: 20%

# Readers besides each coordinator's own.
readers: 1

# How long pauses may keep a deleted pod waiting. It is added to each pod's grace period. Past it, lull ends the pause to let the pod stop.
longestPause: 20m
# What becomes of a new pod while no webhook answers: Start, outside the fleet, or Refuse.
# With Refuse no pod escapes that way. It is off because an outage of lull then blocks every rollout in the enrolled namespaces.
# Turn it on if a pod that notices a pause is worse than one that starts late. See journal/switches.md.
withoutWebhook: Start

# Let every user with a role read every enrolled service. It is off because they could then read namespaces in which they may not exec.
# Turn it on if one team has the whole cluster, and its engineers have no right to exec. See journal/access.md.
wholeFleetTickets: false

# Have `helm template` print the Job that removes lull, which `helm install` always keeps for later. It is off because `kubectl apply` would run it at once.
# Turn it on if your GitOps tool keeps Helm's pre-delete hooks until the end. See journal/switches.md.
uninstallHook: false

clusterDomain: cluster.local
# These place the coordinators, the readers and the controller. An agent runs on every node.
nodeSelector: {}
tolerations: []
