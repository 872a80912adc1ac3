package control

import (
	"net/http"
	"slices"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/tools/cache"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
)

// nodeCalls stands in for a node's plugin, and has the paths that were asked for.
type nodeCalls []string

func (n *nodeCalls) RoundTrip(r *http.Request) (*http.Response, error) {
	*n = append(*n, r.URL.Path)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAGracePeriodCountsOnlyOnceKubeletBeginsTheStop(t *testing.T) {
	t.Cleanup(func() { http.DefaultClient.Transport = nil })
	started := meta.Now()
	for name, test := range map[string]struct {
		stopped string        // the container of kubelet's event
		after   time.Duration // since the container's start
		seconds int64         // if the deletion names a period
		doomed  bool          // its namespace is being deleted
		older   bool          // its hook is the fifth release's
		want    []string
	}{
		"kubelet has begun":               {stopped: "main", after: time.Minute, want: []string{"/end/id/35s"}},
		"it has stopped only another":     {stopped: "logs", after: time.Minute},
		"it has stopped an earlier run":   {stopped: "main", after: -time.Minute},
		"its hook counts, with no events": {doomed: true},
		"nothing else can count":          {doomed: true, older: true, want: []string{"/end/id/35s"}},
		"an older pod's has not begun":    {older: true},
		"a shorter period has not begun":  {seconds: 5},
		"a longer period is told at once": {seconds: 300, want: []string{"/end/id/-1ns"}},
	} {
		pod := runningPod("web", "", nil)
		pod.DeletionGracePeriodSeconds = pod.Spec.TerminationGracePeriodSeconds
		if test.seconds != 0 {
			pod.DeletionGracePeriodSeconds = &test.seconds
		}
		container := &pod.Status.ContainerStatuses[0]
		container.ContainerID, container.State.Running.StartedAt = "containerd://id", started
		if test.older {
			pod.Spec.Containers[0].Lifecycle.PreStop.Exec.Command = []string{kube.Helper, "stop"}
		}
		store := func() cache.Store { return cache.NewStore(cache.MetaNamespaceKeyFunc) }
		c := &controller{cache: &clusterCache{pods: store(), stops: store(), namespaces: store()}}
		namespace := &core.Namespace{ObjectMeta: meta.ObjectMeta{Name: pod.Namespace}}
		if test.doomed {
			namespace.DeletionTimestamp = &started
		}
		must.Succeed(t, c.cache.namespaces.Add(namespace))
		must.Succeed(t, c.cache.pods.Add(pod))
		must.Succeed(t, c.cache.stops.Add(&core.Event{
			InvolvedObject: core.ObjectReference{FieldPath: "spec.containers{" + test.stopped + "}"}, LastTimestamp: meta.NewTime(started.Add(test.after)),
		}))
		var calls nodeCalls
		http.DefaultClient.Transport = &calls
		must.Succeed(t, c.boundDeletions(t.Context()))
		if !slices.Equal(calls, test.want) {
			t.Errorf("%s: the node is told %q, want %q", name, calls, test.want)
		}
	}
}
