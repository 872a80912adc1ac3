package control

import (
	"context"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"

	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/webhook"
)

// A clusterCache follows the objects that the tasks compare. Nobody may change what it returns.
type clusterCache struct {
	pods, nodes, namespaces, tickets cache.Store
	stops                            cache.Store // the events with webhook.StopReason
}

// watchCluster returns once the cache is full.
func watchCluster(ctx context.Context, cluster kubernetes.Interface, resources dynamic.Interface) (*clusterCache, error) {
	var synced []cache.InformerSynced
	follow := func(source cache.ListerWatcher, kind runtime.Object) cache.Store {
		store, informer := cache.NewInformerWithOptions(cache.InformerOptions{
			ListerWatcher: source, ObjectType: kind, Handler: cache.ResourceEventHandlerFuncs{}, Transform: dropManagedFields,
		})
		go informer.RunWithContext(ctx)
		synced = append(synced, informer.HasSynced)
		return store
	}
	all := func(resource string) cache.ListerWatcher {
		return cache.NewListWatchFromClient(cluster.CoreV1().RESTClient(), resource, meta.NamespaceAll, fields.Everything())
	}
	tickets := resources.Resource(ticketResource)
	c := &clusterCache{
		pods: follow(all("pods"), &core.Pod{}), nodes: follow(all("nodes"), &core.Node{}), namespaces: follow(all("namespaces"), &core.Namespace{}),
		stops: follow(cache.NewListWatchFromClient(cluster.CoreV1().RESTClient(), "events", meta.NamespaceAll,
			fields.OneTermEqualSelector("reason", webhook.StopReason)), &core.Event{}),
		tickets: follow(&cache.ListWatch{
			ListWithContextFunc:  func(ctx context.Context, o meta.ListOptions) (runtime.Object, error) { return tickets.List(ctx, o) },
			WatchFuncWithContext: func(ctx context.Context, o meta.ListOptions) (watch.Interface, error) { return tickets.Watch(ctx, o) },
		}, &unstructured.Unstructured{}),
	}
	cache.WaitForCacheSync(ctx.Done(), synced...)
	return c, ctx.Err()
}

// dropManagedFields saves the largest part of most objects.
func dropManagedFields(object any) (any, error) {
	if o, ok := object.(meta.Object); ok {
		o.SetManagedFields(nil)
	}
	return object, nil
}

func list[T any](store cache.Store) (objects []*T) {
	for _, object := range store.List() {
		objects = append(objects, object.(*T))
	}
	return objects
}

func (c *clusterCache) isEnrolled(name string) bool {
	namespace, found, _ := c.namespaces.GetByKey(name) // a store in memory does not fail
	return found && namespace.(*core.Namespace).Labels[kube.EnrolLabel] == "true"
}

func (c *clusterCache) isBeingDeleted(name string) bool {
	namespace, found, _ := c.namespaces.GetByKey(name) // a store in memory does not fail
	return found && namespace.(*core.Namespace).DeletionTimestamp != nil
}

// pod returns nil for a pod that is not known.
func (c *clusterCache) pod(namespace, name string) *core.Pod {
	object, _, _ := c.pods.GetByKey(namespace + "/" + name) // a store in memory does not fail
	pod, _ := object.(*core.Pod)
	return pod
}

func (c *clusterCache) nodesByName() map[string]*core.Node {
	nodes := map[string]*core.Node{}
	for _, node := range list[core.Node](c.nodes) {
		nodes[node.Name] = node
	}
	return nodes
}
