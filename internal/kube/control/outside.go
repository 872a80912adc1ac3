package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	core "k8s.io/api/core/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/webhook"
)

const (
	// settling is how long a container has to join the fleet, and a node's agent to start, before either is named.
	settling = 5 * time.Second
	// maxOutsiders keeps the status small.
	maxOutsiders = 5000
)

// An outsideTask tells the coordinator which pods of enrolled namespaces are not members, and which nodes can have none.
type outsideTask struct {
	*controller
	suspected map[api.Outsider]time.Time // since when
}

func (t *outsideTask) round(ctx context.Context) error {
	status := t.status.Load()
	if status == nil {
		return nil
	}
	pods := slices.DeleteFunc(list[core.Pod](t.cache.pods), func(pod *core.Pod) bool {
		return t.isOwn(pod) || !t.cache.isEnrolled(pod.Namespace)
	})
	sure, suspects := findOutsiders(status, t.cache.nodesByName(), t.verdicts.all(), pods)
	outside := append(sure, t.confirm(suspects, time.Now(), isHeld(status))...)
	issuers := findIssuers(list[core.Pod](t.cache.pods), outside)
	slices.SortFunc(outside, func(a, b api.Outsider) int { return cmp.Compare(a.Name, b.Name) })
	if extra := len(outside) - maxOutsiders; extra > 0 {
		outside = append(outside[:maxOutsiders], api.Outsider{Name: fmt.Sprint(extra, " more"), Reason: "the list is too long"})
	}
	_, err := api.ReportOutside.Call(ctx, t.Fleet, api.OutsideReport{Outside: outside, Issuers: issuers})
	return err
}

// confirm returns the suspects that have been so for a while. In a pause, a container may just be waiting to start.
func (t *outsideTask) confirm(suspects []api.Outsider, now time.Time, paused bool) (confirmed []api.Outsider) {
	before := t.suspected
	t.suspected = map[api.Outsider]time.Time{}
	for _, suspect := range suspects {
		since, known := before[suspect]
		if known && now.Sub(since) >= settling {
			confirmed = append(confirmed, suspect)
		} else if !known || paused {
			since = now
		}
		t.suspected[suspect] = since
	}
	return confirmed
}

// findOutsiders compares the pods of enrolled namespaces with the fleet. A suspect may only be about to join.
func findOutsiders(status *api.Status, nodes map[string]*core.Node, verdicts map[string]string, pods []*core.Pod) (sure, suspects []api.Outsider) {
	served := map[string]bool{}
	for _, host := range status.Hosts {
		served[host.Name] = !host.Silent
	}
	members := membersOf(status)
	for name, node := range nodes {
		if why := cmp.Or(whyUnfit(node), verdicts[name]); why != "" {
			sure = append(sure, api.Outsider{Name: "node " + name, Reason: why})
		}
	}
	for _, pod := range pods {
		node := nodes[pod.Spec.NodeName]
		if node == nil || pod.DeletionTimestamp != nil || pod.Status.Phase == core.PodSucceeded || pod.Status.Phase == core.PodFailed {
			continue
		}
		name := podName(pod)
		if why := whyLeftOut(pod, node); why != "" {
			sure = append(sure, api.Outsider{Name: name, Reason: why})
			continue
		}
		running := map[string]bool{}
		for _, c := range statusesOf(pod) {
			running[c.Name] = c.State.Running != nil
		}
		for _, c := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
			container := containerName(pod, c.Name)
			switch {
			case !running[c.Name]:
			case c.Name == kube.GateContainer && served[node.Name]:
			case c.Name == kube.GateContainer:
				suspects = append(suspects, api.Outsider{Name: name, Reason: "it waits to start until its node's agent has joined"})
			case !webhook.IsPrepared(c) && webhook.IsSkipped(pod, c.Name):
				sure = append(sure, api.Outsider{Name: container, Reason: "it has opted out, with the annotation " + kube.SkipAnnotation})
			case !webhook.IsPrepared(c):
				sure = append(sure, api.Outsider{Name: container, Reason: "another webhook added it after lull's last look"})
			case members.has(pod, c.Name):
			case verdicts[node.Name] != "":
				sure = append(sure, api.Outsider{Name: container, Reason: "lull cannot serve its node: " + verdicts[node.Name]})
			case !served[node.Name]:
				suspects = append(suspects, api.Outsider{Name: container, Reason: "its node's agent does not answer; see the pods of the DaemonSet lull-agent"})
			default:
				suspects = append(suspects, api.Outsider{Name: container, Reason: "it started while lull was away from its node, or the top of its log says why lull could not start it"})
			}
		}
	}
	return sure, suspects
}

type (
	member    struct{ host, name, container string }
	memberSet map[member]bool
)

func membersOf(status *api.Status) memberSet {
	members := memberSet{}
	for _, process := range status.Processes {
		members[member{process.Host, process.Name, process.Container}] = true
	}
	return members
}

// has goes by the name alone where the agent does not know the container.
func (members memberSet) has(pod *core.Pod, container string) bool {
	_, name := kube.Member(pod.Name, pod.Annotations, container)
	return members[member{pod.Spec.NodeName, name, ""}] || slices.ContainsFunc(statusesOf(pod), func(c core.ContainerStatus) bool {
		return members[member{pod.Spec.NodeName, name, idOf(c)}]
	})
}

func statusesOf(pod *core.Pod) []core.ContainerStatus {
	return slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses, pod.Status.EphemeralContainerStatuses)
}

func idOf(c core.ContainerStatus) string {
	_, id, _ := strings.Cut(c.ContainerID, "://")
	return id
}

func podName(pod *core.Pod) string { return "pod " + pod.Namespace + "/" + pod.Name }

func containerName(pod *core.Pod, container string) string {
	return "container " + container + " of " + podName(pod)
}

func whyUnfit(node *core.Node) string {
	info := node.Status.NodeInfo
	system := cmp.Or(node.Labels[core.LabelOSStable], info.OperatingSystem) + "/" + cmp.Or(node.Labels[core.LabelArchStable], info.Architecture)
	if system != "linux/amd64" {
		return "it is " + system + ", and lull runs services on linux/amd64 only"
	}
	runtime, version, _ := strings.Cut(info.ContainerRuntimeVersion, "://")
	err := kube.CheckRuntime(runtime, version)
	if err != nil {
		return err.Error()
	}
	return ""
}

// whyLeftOut returns why no container of a pod is a member, or "".
func whyLeftOut(pod *core.Pod, node *core.Node) string {
	switch unfit := whyUnfit(node); {
	case webhook.WhyNot(pod) != "":
		return webhook.WhyNot(pod)
	case unfit != "":
		return "lull cannot serve its node: " + unfit
	case pod.Annotations[kube.ProofAnnotation] == "":
		return "it was created before its namespace was enrolled, or while lull's webhook was away; restart its workload"
	}
	return ""
}
