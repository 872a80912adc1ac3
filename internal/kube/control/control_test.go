package control

import (
	"cmp"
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
	if err := (webhook.Enroller{Key: "key", LongestPause: time.Hour}).Enrol("shop", pod); err != nil {
		panic(err)
	}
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
		"deaf": node("deaf", "amd64", "containerd://2.2.10"),
	}
	early := runningPod("early", "good", nil)
	early.Annotations = nil
	status := &api.Status{Hosts: []api.Host{{Name: "good"}}, Processes: []api.Process{{Host: "good", Name: "member"}, {Host: "good", Name: "pair"}}}
	joined, namesake := runningPod("db-0", "good", nil), runningPod("db-0", "good", nil)
	joined.Namespace, joined.Status.ContainerStatuses[0].ContainerID, namesake.Status.ContainerStatuses[0].ContainerID = "other", "containerd://1", "containerd://2"
	status.Processes = append(status.Processes, api.Process{Host: "good", Name: "db-0", Container: "1"})
	sure, suspects := findOutsiders(status, nodes, map[string]string{"deaf": "no NRI"}, []*core.Pod{
		joined, namesake, runningPod("on-deaf", "deaf", nil),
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
		"container main of pod shop/db-0": "while lull was away", "node deaf": "no NRI", "container main of pod shop/on-deaf": "no NRI",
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

func TestAPauseEndsBeforeKubeletKillsADeletedPod(t *testing.T) {
	began, status := time.Now(), &api.Status{Processes: []api.Process{{Name: "deleted"}, {Name: "hurried"}, {Name: "living"}}}
	deleted := func(name string, seconds *int64) *core.Pod {
		pod := runningPod(name, "", nil)
		pod.DeletionGracePeriodSeconds = cmp.Or(seconds, pod.Spec.TerminationGracePeriodSeconds)
		pod.DeletionTimestamp = new(meta.NewTime(began.Add(time.Duration(*pod.DeletionGracePeriodSeconds) * time.Second)))
		return pod
	}
	pod := deleted("deleted", nil)
	pods := []*core.Pod{deleted("hurried", new(int64(300))), deleted("no-member", nil), runningPod("living", "", nil), pod}
	if needs, _ := timeToStop(pod); needs != 35*time.Second {
		t.Errorf("a pod with 30 s of grace gets %v at most", needs)
	}
	left := func(d time.Duration) func(*core.Pod) time.Duration { return func(*core.Pod) time.Duration { return d } }
	if findEndangered(status, pods, began.Add(time.Hour), left(time.Second)) != nil {
		t.Error("a pod that has had most of its grace period ends a pause")
	}
	if early := findEndangered(status, pods, began.Add(time.Hour-time.Second), left(35*time.Second)); early != nil {
		t.Errorf("%s ends a pause that is not over the longest", early.Name)
	}
	if findEndangered(status, pods, began.Add(time.Hour), left(35*time.Second)) != pod {
		t.Error("the pause goes on, though the pod needs all the time that is left")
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
	enrolled := runningPod("enrolled", "", istiod)
	if found := findIssuers([]*core.Pod{enrolled}, []api.Outsider{{Name: "container main of pod shop/enrolled"}}); len(found) != 1 {
		t.Errorf("with its container outside, found %v", found)
	}
	found := findIssuers([]*core.Pod{outside, outside, enrolled, {}}, []api.Outsider{{Name: "container logs of pod shop/enrolled"}})
	if len(found) != 1 || found[0].Name != "istiod in the namespace istio-system" {
		t.Errorf("found %v", found)
	}
}
