// Package kube has the names on which lull's parts in a Kubernetes cluster agree. It imports no Kubernetes library.
//
// The webhook (kube/webhook) prepares each new pod of an enrolled namespace. The node's plugin (kube/node) then puts
// `lull run` in front of the pod's containers. The controller (kube/control) names the pods that got away.
package kube

import (
	"fmt"
	"strings"
	"time"

	"golang.org/x/mod/semver"
)

// Labels and annotations that users write.
const (
	// EnrolLabel is "true" on a namespace whose pods join the fleet, and "false" on a pod that stays out.
	EnrolLabel = "lull.example/enrol"
	// SkipAnnotation lists a pod's containers that stay out, with commas between them.
	SkipAnnotation = "lull.example/skip"
	// GroupAnnotation names a pod's group. The webhook sets it to the workload's name if it is missing.
	GroupAnnotation = "lull.example/group"
)

// Labels of lull's own.
const (
	// PartLabel is on lull's own pods, and says which part each is.
	PartLabel = "lull.example/part"
	// CoordinatorLabel has the name of a pod's coordinator.
	CoordinatorLabel = "lull.example/coordinator"
	// HomeLabel, with a coordinator's name, marks the node on whose disk that coordinator was last ready.
	HomeLabel = CoordinatorLabel + "-"
)

// Annotations that the webhook writes.
const (
	// MainAnnotation names the container that has the pod's own name and group.
	MainAnnotation = "lull.example/main-container"
	// ProofAnnotation shows a node that the webhook enrolled the pod. See Key.Proof.
	ProofAnnotation = "lull.example/proof"
	// GraceAnnotation has the pod's own terminationGracePeriodSeconds, which its node counts in fleet time.
	GraceAnnotation = "lull.example/grace-seconds"
)

// What an enrolled pod has.
const (
	// GateContainer is the first init container. It copies the helper, and waits until the pod may start.
	GateContainer = "lull-gate"
	// HelperDir is a volume of the pod's own, so that its probes work whatever becomes of lull.
	HelperDir = "/.lull-pod"
	// Helper is the program cmd/lull-pod.
	Helper = HelperDir + "/lull-pod"
	// SkippedHelperDir is HelperDir in a container that stays out. The plugin enrols those that have HelperDir.
	SkippedHelperDir = "/.lull-stop"
	// NotesDir is a second volume of the pod's own, in which the helper may write.
	NotesDir = "/.lull-notes"
	// Launcher is the node's lull command.
	Launcher = "/.lull/lull"
	// AgentDir is where a container sees the node's SharedDir.
	AgentDir = "/.lull/agent"
)

// What a node has.
const (
	// SharedDir holds all that pods see of the agent: SocketFile and ClockFile. It is on the file system of the clock's page.
	SharedDir  = "/dev/shm/lull-pods"
	SocketFile = "agent.sock"
	ClockFile  = "clock"
	// StateDir holds the agent's home, the launcher, and the homes of coordinators that have no volume.
	StateDir = "/var/lib/lull"
	// NodePort is where a gate asks whether its pod may start, and where the controller has a container ended.
	NodePort = "7413"
)

const (
	// AbsenceLimit is how long a new pod waits for a node on which lull does not answer. It then starts outside the fleet.
	AbsenceLimit = 2 * time.Minute
	// Linger is how long a pod that was deleted in a pause serves after it, for the requests that were on their way.
	Linger = 2 * time.Second
	// RescueTime is how long the controller has to end a pause in which kubelet would kill a deleted pod.
	RescueTime = 10 * time.Second
	// KubeletCounts is what the controller tells a node in place of a time, if a deletion has named its own grace period.
	KubeletCounts time.Duration = -1
	// leastGrace is the 2 s that kubelet gives any container after SIGTERM, and a second for the signal to be sent.
	leastGrace = 3 * time.Second
)

// TimeToEnd returns how long a container may live after its hook, if that left so much of the grace period.
// Sidecars get SIGTERM one by one, after the other containers have ended. turn is 1 for the first of them, and 0 for the others.
func TimeToEnd(left time.Duration, turn int) time.Duration {
	return max(left, leastGrace) + time.Duration(turn)*leastGrace
}

// Launch returns what goes in front of a command in a container, to start it in the fleet.
func Launch(group, name, permit string) []string {
	return []string{Launcher, "run", "--or-outside", "--group=" + group, "--name=" + name, "--permit=" + permit, "--socket=" + AgentDir + "/" + SocketFile, "--"}
}

// Member returns the group and the process name of a container in an enrolled pod.
func Member(pod string, annotations map[string]string, container string) (group, name string) {
	group = annotations[GroupAnnotation]
	if container == annotations[MainAnnotation] {
		return group, pod
	}
	return group + "-" + container, pod + "-" + container
}

// HookGroup returns the group in which the commands of an enrolled pod's hooks run.
func HookGroup(annotations map[string]string) string { return annotations[GroupAnnotation] + "-hook" }

// CheckRuntime refuses a container runtime that is known not to let a plugin change a container's arguments.
func CheckRuntime(name, version string) error {
	release := semver.MajorMinor("v" + strings.TrimPrefix(version, "v"))
	if name == "containerd" && release != "" && semver.Compare(release, "v2.2") < 0 || name == "docker" {
		return fmt.Errorf("its runtime is %s %s, and lull needs containerd 2.2 or later", name, version)
	}
	return nil
}
