package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"lull.example/lull/internal/kube"
)

// nodeList is a ConfigMap with a key for each host that is or was a Node. A fleet may have other hosts too, such as a database's.
const nodeList = "lull-nodes"

// CheckGone is the coordinators' --gone-check, which they ask only about a silent host. It succeeds if that host's Node has been deleted.
func CheckGone(ctx context.Context, cluster kubernetes.Interface, namespace, host string) error {
	_, err := cluster.CoreV1().Nodes().Get(ctx, host, meta.GetOptions{})
	if err == nil {
		return errors.New("its Node has not been deleted")
	}
	if !apierrors.IsNotFound(err) {
		return err
	}
	known, err := cluster.CoreV1().ConfigMaps(namespace).Get(ctx, nodeList, meta.GetOptions{})
	if err != nil {
		return err
	}
	if _, wasNode := known.Data[host]; !wasNode {
		return fmt.Errorf("%s was never a Node of this cluster", host)
	}
	return nil
}

// listNodes keeps the nodeList. A deleted Node stays in it until its host has left the fleet.
func (c *controller) listNodes(ctx context.Context) error {
	lists := c.Cluster.CoreV1().ConfigMaps(c.Namespace)
	known, err := lists.Get(ctx, nodeList, meta.GetOptions{})
	if err != nil {
		return err
	}
	names := map[string]string{}
	if status := c.status.Load(); status == nil {
		maps.Copy(names, known.Data)
	} else {
		for _, host := range status.Hosts {
			if _, wasNode := known.Data[host.Name]; wasNode {
				names[host.Name] = ""
			}
		}
	}
	for name := range c.cache.nodesByName() {
		names[name] = ""
	}
	if maps.Equal(names, known.Data) {
		return nil
	}
	known.Data = names
	_, err = lists.Update(ctx, known, meta.UpdateOptions{})
	return unlessRaced(err)
}

// deleteStrandedPods deletes lull's own pods on deleted Nodes. Kubernetes takes up to a minute to do so. Meanwhile a
// coordinator is not replaced, and the API server calls a webhook that is gone.
func (c *controller) deleteStrandedPods(ctx context.Context) (err error) {
	nodes := c.cache.nodesByName()
	for _, pod := range list[core.Pod](c.cache.pods) {
		if !c.isOwn(pod) || pod.Spec.NodeName == "" || nodes[pod.Spec.NodeName] != nil {
			continue
		}
		_, missing := c.Cluster.CoreV1().Nodes().Get(ctx, pod.Spec.NodeName, meta.GetOptions{}) // the cache may have yet to see a new one
		if apierrors.IsNotFound(missing) {
			options := meta.DeleteOptions{GracePeriodSeconds: new(int64(0)), Preconditions: meta.NewUIDPreconditions(string(pod.UID))}
			err = errors.Join(err, unlessRaced(c.Cluster.CoreV1().Pods(pod.Namespace).Delete(ctx, pod.Name, options)))
		}
	}
	return err
}

func (c *controller) isOwn(pod *core.Pod) bool {
	return pod.Namespace == c.Namespace && pod.Labels[kube.PartLabel] != ""
}

func (c *controller) ownPods(part string) []*core.Pod {
	return slices.DeleteFunc(list[core.Pod](c.cache.pods), func(pod *core.Pod) bool { return !c.isOwn(pod) || pod.Labels[kube.PartLabel] != part })
}

// unlessRaced drops the error of a change that someone else has overtaken. The next round sees what is left to do.
func unlessRaced(err error) error {
	if apierrors.IsConflict(err) || apierrors.IsNotFound(err) {
		return nil
	}
	return err
}
