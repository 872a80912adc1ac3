package node

import (
	"context"
	"slices"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/kubernetes"

	"lull.example/lull/internal/kube/webhook"
)

// FindStopping names a container that kubelet is stopping on a node, or returns "".
//
// containerd holds a lock for reading through each whole stop of a container, and takes it for writing when a plugin registers.
// So a plugin that registered during a stop would block every start and stop on the node until that container had ended.
func FindStopping(ctx context.Context, cluster kubernetes.Interface, node string) (string, error) {
	where := func(field, value string) meta.ListOptions {
		return meta.ListOptions{FieldSelector: fields.OneTermEqualSelector(field, value).String()}
	}
	kills, err := cluster.CoreV1().Events(meta.NamespaceAll).List(ctx, where("reason", webhook.StopReason))
	if err != nil {
		return "", err
	}
	pods, err := cluster.CoreV1().Pods(meta.NamespaceAll).List(ctx, where("spec.nodeName", node))
	if err != nil {
		return "", err
	}
	return findStopping(pods.Items, kills.Items), nil
}

// findStopping needs kubelet's events for the stops that no deletion began, such as after a failed probe.
func findStopping(pods []core.Pod, kills []core.Event) string {
	for _, pod := range pods {
		for _, c := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses, pod.Status.EphemeralContainerStatuses) {
			isKill := func(e core.Event) bool { return webhook.BeginsStop(&e, &pod, c) }
			if c.State.Running != nil && (pod.DeletionTimestamp != nil || slices.ContainsFunc(kills, isKill)) {
				return "container " + c.Name + " of pod " + pod.Namespace + "/" + pod.Name
			}
		}
	}
	return ""
}
