package control

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"pgregory.net/rapid"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/webhook"
)

// runningPod returns a pod that the webhook has seen, after a change to its manifest.
func runningPod(name, node string, change func(*core.Pod)) *core.Pod {
	pod := &core.Pod{ObjectMeta: meta.ObjectMeta{Namespace: "shop", Name: name}, Spec: core.PodSpec{NodeName: node, Containers: []core.Container{{Name: "main"}}}}
	if change != nil {
		change(pod)
	}
	webhook.Enroller{Key: "key", LongestPause: time.Hour}.Enrol("shop", pod)
	for _, c := range pod.Spec.Containers {
		pod.Status.ContainerStatuses = append(pod.Status.ContainerStatuses, core.ContainerStatus{Name: c.Name, State: core.ContainerState{Running: &core.ContainerStateRunning{}}})
	}
	return pod
}

func TestEveryOutsiderIsNamed(t *testing.T) {
	node := func(name, arch, runtime string) *core.Node {
		info := core.NodeSystemInfo{OperatingSystem: "linux", Architecture: arch, ContainerRuntimeVersion: runtime}
		return &core.Node{ObjectMeta: meta.ObjectMeta{Name: name}, Status: core.NodeStatus{NodeInfo: info}}
	}
	nodes := map[string]*core.Node{
		"good": node("good", "amd64", "containerd://2.2.10+unknown"), "bare": node("bare", "amd64", "containerd://2.10.0"),
		"arm": node("arm", "arm64", "containerd://2.2.0"), "old": node("old", "amd64", "containerd://1.7.27-k3s1"),
	}
	early := runningPod("early", "good", nil)
	early.Annotations = nil
	status := &api.Status{Hosts: []api.Host{{Name: "good"}}, Processes: []api.Process{{Host: "good", Name: "member"}, {Host: "good", Name: "pair"}}}
	sure, suspects := findOutsiders(status, nodes, []*core.Pod{
		runningPod("member", "good", nil), runningPod("unplaced", "", nil), early,
		runningPod("escaped", "good", nil), runningPod("agentless", "bare", nil), runningPod("on-arm", "arm", nil), runningPod("on-old", "old", nil),
		runningPod("aloof", "good", func(p *core.Pod) { p.Labels = map[string]string{kube.EnrolLabel: "false"} }),
		runningPod("pair", "good", func(p *core.Pod) {
			p.Annotations = map[string]string{kube.SkipAnnotation: "logs"}
			p.Spec.Containers = append(p.Spec.Containers, core.Container{Name: "logs"})
		}),
	})
	want := map[string]string{
		"node arm": "linux/arm64", "node old": "containerd 2.2 or later", "pod shop/on-arm": "linux/arm64", "pod shop/on-old": "1.7.27",
		"pod shop/early": "before its namespace", "pod shop/aloof": "opted out", "container logs of pod shop/pair": "opted out",
		"container main of pod shop/escaped": "while lull was away", "container main of pod shop/agentless": "agent does not answer",
	}
	for _, o := range append(sure, suspects...) {
		if want[o.Name] == "" || !strings.Contains(o.Reason, want[o.Name]) {
			t.Errorf("%s is named, because %s", o.Name, o.Reason)
		}
		delete(want, o.Name)
	}
	if len(want) > 0 {
		t.Errorf("these are not named: %v", want)
	}
}

func TestAContainerThatWaitsOutAPauseIsNotNamed(t *testing.T) {
	task, now := &outsideTask{}, time.Now()
	for i, round := range []struct{ paused, named bool }{{true, false}, {true, false}, {false, false}, {false, true}, {true, true}} {
		now = now.Add(settling * 2 / 3)
		if named := len(task.confirm([]api.Outsider{{Name: "pod"}}, now, round.paused)) > 0; named != round.named {
			t.Errorf("in round %d, named is %v", i, named)
		}
	}
}

func TestGraceIsCountedInFleetTime(t *testing.T) {
	deleted, hurried := runningPod("deleted", "", nil), runningPod("hurried", "", nil)
	deleted.UID, deleted.DeletionGracePeriodSeconds = "1", deleted.Spec.TerminationGracePeriodSeconds
	hurried.UID, hurried.DeletionGracePeriodSeconds = "2", new(int64(300)) // as the user said
	task, now, status := &graceTask{}, time.Now(), api.Status{}
	// pass returns the overdue pods after some seconds at a rate of the fleet's clock.
	pass := func(seconds int, rate float64) (names string) {
		for range seconds {
			now, status.State, names = now.Add(time.Second), api.Running, ""
			if status.Clock.Rate = rate; rate == 0 {
				status.State = api.Paused
			}
			for _, pod := range task.overdue([]*core.Pod{deleted, hurried, runningPod("living", "", nil)}, &status, now) {
				names += pod.Name
			}
		}
		return names
	}
	if early := pass(20, 1) + pass(600, 0) + pass(40, 0.25); early != "" {
		t.Errorf("%s is overdue after 29 of its 30 seconds", early)
	}
	if late := pass(4, 1); late != "deleted" {
		t.Errorf("after the grace, %q is overdue", late)
	}
}

func TestUsersGetNamesOfTheirOwn(t *testing.T) {
	if got := userName("ada@example.com"); got != "ada@example.com" {
		t.Errorf("a plain name became %q", got)
	}
	valid := regexp.MustCompile(`^[a-z0-9][a-z0-9._@-]{0,63}$`)
	rapid.Check(t, func(t *rapid.T) {
		user := rapid.OneOf(rapid.String(), rapid.StringMatching(`[A-Za-z:.-]{0,80}`), rapid.SampledFrom([]string{"admin", "lull.control"})).Draw(t, "user")
		name := userName(user)
		if !valid.MatchString(name) || name == "admin" || name == "lull.control" {
			t.Fatalf("%q became %q", user, name)
		}
		for _, other := range []string{name, strings.ToUpper(user)} {
			if other != user && userName(other) == name {
				t.Fatalf("%q and %q are both %q", user, other, name)
			}
		}
	})
}

func TestTheNewestLoginOfEachRoleVouches(t *testing.T) {
	made := func(name string, role api.Role, age time.Duration) login {
		return login{ObjectMeta: meta.ObjectMeta{Name: name, CreationTimestamp: meta.NewTime(time.Now().Add(-age))}, Status: &kube.TicketStatus{Role: role}}
	}
	newest, superseded := newestOfEachRole([]login{
		made("old", api.RoleLook, time.Hour), made("new", api.RoleLook, 0), made("unread", api.RoleLook, time.Second), made("strong", api.RoleAdmin, 2*time.Hour),
	})
	if got := fmt.Sprint(newest[api.RoleLook].Name, " ", newest[api.RoleAdmin].Name, " ", len(superseded), " ", superseded[0].Name); got != "new strong 1 old" {
		t.Error(got)
	}
}

func TestIssuersOutsideTheFleetAreFound(t *testing.T) {
	istiod := func(p *core.Pod) { p.Labels = map[string]string{"app": "istiod"} }
	outside := &core.Pod{ObjectMeta: meta.ObjectMeta{Namespace: "istio-system"}}
	istiod(outside)
	found := findIssuers([]*core.Pod{outside, outside, runningPod("enrolled", "", istiod), {}})
	if len(found) != 1 || found[0].Name != "istiod in the namespace istio-system" {
		t.Errorf("found %v", found)
	}
}
