package control

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/kubernetes/fake"
	"k8s.io/client-go/tools/cache"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
)

// Each case describes the pods a, b and c, and names those that may be deleted.
func TestCoordinatorsAreReplacedOnlyWhileTheStateIsSafe(t *testing.T) {
	for fleet, want := range map[string]string{
		"ready, ready, ready":                              "",
		"old ready, old ready, old ready":                  "a",
		"old ready cordoned, old ready, old ready":         "b",
		"old ready deleted, old ready, old ready":          "",
		"young, old ready, old ready":                      "",
		"away, old ready, old ready":                       "",  // it is still copying
		"homeless, old ready, old ready":                   "",  // it is copying too, and its last node has been deleted
		"homeless, old ready homeless, old ready homeless": "b", // no node has a label
		"ready, old ready, old ready":                      "b",
		"waits, old ready, old ready":                      "b", // a new release needs two
		"pending, old ready, old ready":                    "",  // the new image is faulty
		"old ready, old ready, old pending":                "c", // and it is rolled back
		"away, away, waits":                                "ab",
		"away young, away young, waits":                    "",
		"away":                                             "a",
		"away cordoned":                                    "",
		"old ready cordoned":                               "", // its next pod would start on another node, with no state
		"old ready cordoned unlabelled":                    "",
		"old away cordoned":                                "a",
		"old ready":                                        "a",
		"old ready tainted":                                "", // as a node autoscaler retires a node
		"old ready shunned":                                "", // the scheduler gives that more weight than the home's label
		"old ready tainted tolerant":                       "a",
		"old away tainted":                                 "a",
		"old ready tainted, old ready, old ready":          "a",
	} {
		if got := replaced(fleet); got != want {
			t.Errorf("of %s, it replaces %q and not %q", fleet, got, want)
		}
	}
}

// replaced names the pods that may be deleted, of those that are described.
func replaced(fleet string) string {
	now := time.Now()
	var sets []apps.StatefulSet
	var pods []core.Pod
	nodes := map[string]*core.Node{}
	for i, traits := range strings.Split(fleet, ",") {
		name, is := "abc"[i:i+1], func(trait string) bool { return strings.Contains(traits, trait) }
		set := apps.StatefulSet{ObjectMeta: meta.ObjectMeta{UID: types.UID(name)}}
		pod := core.Pod{Spec: core.PodSpec{NodeName: name}, ObjectMeta: meta.ObjectMeta{
			Name: name, Labels: map[string]string{kube.CoordinatorLabel: name}, OwnerReferences: []meta.OwnerReference{{UID: set.UID, Controller: new(true)}},
		}}
		pod.Spec.Volumes = []core.Volume{{VolumeSource: core.VolumeSource{HostPath: &core.HostPathVolumeSource{}}}}
		pod.Status.ContainerStatuses = []core.ContainerStatus{{State: core.ContainerState{Running: &core.ContainerStateRunning{}}}}
		nodes[name] = &core.Node{ObjectMeta: meta.ObjectMeta{Name: name, Labels: map[string]string{kube.HomeLabel + name: "true"}}, Spec: core.NodeSpec{Unschedulable: is("cordoned")}}
		taint := func(effect core.TaintEffect) func() {
			return func() { nodes[name].Spec.Taints = []core.Taint{{Key: "retiring", Effect: effect}} }
		}
		for trait, give := range map[string]func(){
			"tainted":    taint(core.TaintEffectNoSchedule),
			"shunned":    taint(core.TaintEffectPreferNoSchedule),
			"tolerant":   func() { set.Spec.Template.Spec.Tolerations = []core.Toleration{{Operator: core.TolerationOpExists}} },
			"old":        func() { set.Status.UpdateRevision = "new" },
			"ready":      func() { pod.Status.Conditions = []core.PodCondition{{Type: core.PodReady, Status: core.ConditionTrue}} },
			"deleted":    func() { pod.DeletionTimestamp = &meta.Time{} },
			"young":      func() { pod.CreationTimestamp = meta.NewTime(now) },
			"away":       func() { pod.Spec.NodeName = "empty" },
			"homeless":   func() { delete(nodes, name) },
			"unlabelled": func() { nodes[name].Labels = nil },
			"pending":    func() { pod.Status.ContainerStatuses = nil },
		} {
			if is(trait) {
				give()
			}
		}
		sets, pods = append(sets, set), append(pods, pod)
	}
	got := ""
	for _, pod := range toReplace(sets, pods, nodes, now) {
		got += pod.Name
	}
	return got
}

func TestCoordinatorsWaitForAPauseThatTheControllerHasYetToHearOf(t *testing.T) {
	paused := new(api.Status)
	paused.State = api.Paused
	for name, test := range map[string]struct {
		status        *api.Status
		agentImage    string
		agentRestarts int32
		replacedAfter time.Duration
	}{
		"the fleet runs":               {&api.Status{}, "old", 0, 0},
		"no coordinator ever answers":  {nil, "old", 0, joinTime},
		"it is paused":                 {paused, "new", 0, time.Minute},
		"an old agent has restarted":   {paused, "old", 1, time.Minute},
		"a new agent has been refused": {paused, "new", 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			object := func(part string) meta.ObjectMeta {
				return meta.ObjectMeta{Namespace: "lull", Name: part, UID: types.UID(part), Labels: map[string]string{kube.PartLabel: part}}
			}
			set := &apps.StatefulSet{ObjectMeta: object("coordinator"), Status: apps.StatefulSetStatus{UpdateRevision: "new"}}
			pod := &core.Pod{ObjectMeta: object("coordinator"), Spec: core.PodSpec{Containers: []core.Container{{Image: "old"}}}}
			pod.OwnerReferences = []meta.OwnerReference{{UID: set.UID, Controller: new(true)}}
			agent := &core.Pod{ObjectMeta: object("agent"), Spec: core.PodSpec{Containers: []core.Container{{Image: test.agentImage}}}}
			agent.Status.ContainerStatuses = []core.ContainerStatus{{RestartCount: test.agentRestarts}}
			c := &controller{
				Config: Config{Cluster: fake.NewClientset(set, pod), Namespace: "lull"},
				cache:  &clusterCache{pods: cache.NewStore(cache.MetaNamespaceKeyFunc), nodes: cache.NewStore(cache.MetaNamespaceKeyFunc)},
			}
			must.Succeed(t, c.cache.pods.Add(agent))
			c.status.Store(test.status)
			began := time.Now()
			for ; time.Since(began) < time.Minute; time.Sleep(period) {
				must.Succeed(t, c.replaceCoordinators(t.Context()))
				if len(must.Get(c.Cluster.CoreV1().Pods("lull").List(t.Context(), meta.ListOptions{})).Items) == 0 {
					break
				}
			}
			if waited := time.Since(began); waited != test.replacedAfter {
				t.Errorf("if %s, it waits for %v of a minute, and not %v", name, waited, test.replacedAfter)
			}
		})
	}
}
