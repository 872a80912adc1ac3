package control

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"lull.example/lull/internal/kube"
)

// joinTime is how long a coordinator's new pod has to become ready, before the controller takes it to be waiting for the others.
const joinTime = 20 * time.Second

// replaceCoordinators deletes the coordinators' pods that should start again. Kubernetes would update all three at once,
// and each might then start on a node that lacks its home. It reads no cache, since another replica may just have deleted one.
func (c *controller) replaceCoordinators(ctx context.Context) (err error) {
	mayBeHeld := c.mayBeHeld()
	all := meta.ListOptions{LabelSelector: kube.PartLabel + "=coordinator"}
	sets, setsErr := c.Cluster.AppsV1().StatefulSets(c.Namespace).List(ctx, all)
	pods, podsErr := c.Cluster.CoreV1().Pods(c.Namespace).List(ctx, all)
	if setsErr != nil || podsErr != nil {
		return errors.Join(setsErr, podsErr)
	}
	for _, pod := range toReplace(sets.Items, pods.Items, c.cache.nodesByName(), time.Now()) {
		if mayBeHeld && !c.refusesAnAgent(&pod.Pod) { // the loss of the leader would end the pause
			continue
		}
		slog.Info("replacing a coordinator's pod", "pod", pod.Name, "node", pod.Spec.NodeName)
		options := meta.DeleteOptions{Preconditions: meta.NewUIDPreconditions(string(pod.UID))}
		err = errors.Join(err, unlessRaced(c.Cluster.CoreV1().Pods(c.Namespace).Delete(ctx, pod.Name, options)))
	}
	return err
}

// mayBeHeld takes no answer for a pause, as just after this controller's start. No pause outlasts joinTime without a leader.
func (c *controller) mayBeHeld() bool {
	if status := c.status.Load(); status != nil {
		c.unanswered = time.Time{}
		return isHeld(status)
	}
	c.unanswered = cmp.Or(c.unanswered, time.Now())
	return time.Since(c.unanswered) < joinTime
}

// refusesAnAgent reports whether an agent of another image has exited, as it does beside a coordinator of another protocol.
// Kubelet then restarts it ever later, and its node's new pods would start outside the fleet.
func (c *controller) refusesAnAgent(coordinator *core.Pod) bool {
	return slices.ContainsFunc(c.ownPods("agent"), func(agent *core.Pod) bool {
		return agent.Spec.Containers[0].Image != coordinator.Spec.Containers[0].Image &&
			slices.ContainsFunc(agent.Status.ContainerStatuses, func(s core.ContainerStatus) bool { return s.RestartCount > 0 })
	})
}

// A coordinatorPod is what the choice of pods goes by.
type coordinatorPod struct {
	core.Pod
	outdated bool
	away     bool // another node has its home
	homeless bool // the node with its home has been deleted
	cordoned bool // the node with its home takes no new pod
	waiting  bool // it has had its time to join, and is not ready
}

// toReplace returns the pods that can be deleted now, with no risk to the fleet's state.
func toReplace(sets []apps.StatefulSet, pods []core.Pod, nodes map[string]*core.Node, now time.Time) []coordinatorPod {
	var all []coordinatorPod
	isLabelled := func(node *core.Node) bool {
		return slices.ContainsFunc(pods, func(pod core.Pod) bool { return hasHome(node, &pod) })
	}
	usesLabels := slices.ContainsFunc(slices.Collect(maps.Values(nodes)), isLabelled) // not with claims
	for _, set := range sets {
		at := slices.IndexFunc(pods, func(pod core.Pod) bool { return meta.IsControlledBy(&pod, &set) })
		if at < 0 || pods[at].DeletionTimestamp != nil || set.Status.ObservedGeneration < set.Generation {
			return nil // a change is under way
		}
		pod := coordinatorPod{Pod: pods[at]}
		pod.outdated = pod.Labels[apps.StatefulSetRevisionLabel] != set.Status.UpdateRevision
		pod.waiting = !isReady(&pod.Pod) && now.Sub(pod.CreationTimestamp.Time) > joinTime
		usesNodesDisk := slices.ContainsFunc(pod.Spec.Volumes, func(v core.Volume) bool { return v.HostPath != nil })
		pod.homeless = usesLabels && usesNodesDisk
		for _, node := range nodes {
			if hasHome(node, &pod.Pod) {
				pod.homeless, pod.away, pod.cordoned = false, node.Name != pod.Spec.NodeName, node.Spec.Unschedulable
			}
		}
		if node := nodes[pod.Spec.NodeName]; len(sets) == 1 && usesNodesDisk && !pod.away && node != nil && repels(node, set.Spec.Template.Spec) {
			return nil // its next pod would start on another node, without the only copy
		}
		all = append(all, pod)
	}
	// Every replica of the controller picks the same pod. Those that must move go last.
	slices.SortFunc(all, func(a, b coordinatorPod) int {
		return cmp.Or(compareFlags(a.cordoned, b.cordoned), cmp.Compare(a.Name, b.Name))
	})

	// With no leader, nobody can fill an empty disk. They go together, since each may be on another's node.
	strays := slices.DeleteFunc(slices.Clone(all), func(pod coordinatorPod) bool {
		return !pod.away || !pod.waiting || pod.cordoned || pod.Spec.NodeName == ""
	})
	if len(strays) > 0 && !slices.ContainsFunc(all, func(pod coordinatorPod) bool { return isReady(&pod.Pod) }) {
		return strays
	}
	for _, pod := range all {
		endangers := func(other coordinatorPod) bool { return other.Name != pod.Name && !other.hasState() }
		if pod.outdated && (!isRunning(&pod.Pod) || !slices.ContainsFunc(all, endangers)) {
			return []coordinatorPod{pod}
		}
	}
	return nil
}

// hasState also holds for a pod that waits on its own disk, as a new release does until a second coordinator has it too.
func (pod coordinatorPod) hasState() bool {
	return isReady(&pod.Pod) || pod.waiting && !pod.away && !pod.homeless && isRunning(&pod.Pod)
}

// repels reports whether the scheduler would keep a new pod off a node. Node autoscalers taint a node that they retire, and do not cordon it.
func repels(node *core.Node, pod core.PodSpec) bool {
	return node.Spec.Unschedulable || slices.ContainsFunc(node.Spec.Taints, func(taint core.Taint) bool {
		return !slices.ContainsFunc(pod.Tolerations, func(t core.Toleration) bool { return t.ToleratesTaint(&taint) })
	})
}

func hasHome(node *core.Node, pod *core.Pod) bool {
	return node.Labels[kube.HomeLabel+pod.Labels[kube.CoordinatorLabel]] != ""
}

func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func isReady(pod *core.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(c core.PodCondition) bool { return c.Type == core.PodReady && c.Status == core.ConditionTrue })
}

func isRunning(pod *core.Pod) bool {
	return slices.ContainsFunc(pod.Status.ContainerStatuses, func(c core.ContainerStatus) bool { return c.State.Running != nil })
}
