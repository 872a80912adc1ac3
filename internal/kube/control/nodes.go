package control

import (
	"context"
	"errors"
	"log/slog"
	"maps"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
)

// nodeList is a ConfigMap with a key for each host that is or was a Node. A fleet may have other hosts too, such as a database's.
const nodeList = "lull-nodes"

// dropDeletedNodes takes the deletion of a Node as the platform's word that its machine is gone.
// The coordinator still refuses to forget a host that answers.
func (c *controller) dropDeletedNodes(ctx context.Context) error {
	status := c.status.Load()
	if status == nil {
		return nil
	}
	lists := c.Cluster.CoreV1().ConfigMaps(c.Namespace)
	known, err := lists.Get(ctx, nodeList, meta.GetOptions{})
	if err != nil {
		return err
	}
	names := map[string]string{}
	for name := range c.cache.nodesByName() {
		names[name] = ""
	}
	for _, host := range status.Hosts {
		_, isNode := names[host.Name]
		_, wasNode := known.Data[host.Name]
		if wasNode && !isNode {
			names[host.Name] = ""
			err = errors.Join(err, c.dropNode(ctx, host.Name))
		}
	}
	if !maps.Equal(names, known.Data) {
		known.Data = names
		_, updateErr := lists.Update(ctx, known, meta.UpdateOptions{})
		err = errors.Join(err, unlessRaced(updateErr))
	}
	return err
}

func (c *controller) dropNode(ctx context.Context, name string) error {
	_, err := c.Cluster.CoreV1().Nodes().Get(ctx, name, meta.GetOptions{}) // the cache may be behind another replica's
	if !apierrors.IsNotFound(err) {
		return err
	}
	_, err = api.Forget.Call(ctx, c.Fleet, api.NameRequest{Name: name})
	if rpc.CodeOf(err) == rpc.NotFound { // another replica was first
		return nil
	}
	if err != nil {
		return err
	}
	slog.Info("dropped the host of a deleted node", "node", name)
	// Kubernetes takes up to a minute to do this, and the API server meanwhile calls a webhook that is gone.
	for _, pod := range list[core.Pod](c.cache.pods) {
		if pod.Namespace == c.Namespace && pod.Spec.NodeName == name {
			err = errors.Join(err, c.forceDelete(ctx, pod))
		}
	}
	return err
}

func (c *controller) forceDelete(ctx context.Context, pod *core.Pod) error {
	options := meta.DeleteOptions{GracePeriodSeconds: new(int64(0)), Preconditions: meta.NewUIDPreconditions(string(pod.UID))}
	return unlessRaced(c.Cluster.CoreV1().Pods(pod.Namespace).Delete(ctx, pod.Name, options))
}

// unlessRaced drops the error of a change that someone else has overtaken. The next round sees what is left to do.
func unlessRaced(err error) error {
	if apierrors.IsConflict(err) || apierrors.IsNotFound(err) {
		return nil
	}
	return err
}
