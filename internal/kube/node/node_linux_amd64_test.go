package node

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	nri "github.com/containerd/nri/pkg/api"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
)

func TestOnlyPreparedContainersAreEnrolled(t *testing.T) {
	const key = kube.Key("key")
	for name, test := range map[string]struct {
		change   func(*Node, *nri.PodSandbox, *nri.Container)
		enrolled bool
	}{
		"a prepared one":      {func(*Node, *nri.PodSandbox, *nri.Container) {}, true},
		"the gate":            {func(_ *Node, _ *nri.PodSandbox, c *nri.Container) { c.Name = kube.GateContainer }, false},
		"a skipped one":       {func(_ *Node, _ *nri.PodSandbox, c *nri.Container) { c.Mounts = nil }, false},
		"a copied proof":      {func(_ *Node, p *nri.PodSandbox, _ *nri.Container) { p.Namespace = "other" }, false},
		"a changed group":     {func(_ *Node, p *nri.PodSandbox, _ *nri.Container) { p.Annotations[kube.GroupAnnotation] = "db" }, false},
		"with the agent gone": {func(n *Node, _ *nri.PodSandbox, _ *nri.Container) { n.agentSeen = time.Now().Add(-kube.AbsenceLimit) }, false},
		"under an old runtime": {func(n *Node, _ *nri.PodSandbox, _ *nri.Container) {
			must.Get(n.Configure(t.Context(), "", "containerd", "v2.1.4"))
		}, false},
	} {
		n := &Node{key: key, agentSeen: time.Now()}
		pod := &nri.PodSandbox{Namespace: "shop", Name: "api-1", Annotations: map[string]string{
			kube.GroupAnnotation: "api", kube.MainAnnotation: "web", kube.ProofAnnotation: key.Proof("shop", "api"),
		}}
		container := &nri.Container{Name: "web", Args: []string{"/api", "-v"}, Mounts: []*nri.Mount{{Destination: kube.HelperDir}}}
		test.change(n, pod, container)
		change, _, err := n.CreateContainer(t.Context(), pod, container)
		must.Succeed(t, err)
		args := change.GetArgs()
		isRight := slices.Contains(args, "--permit="+key.Permit("api", "api-1")) && slices.Equal(args[len(args)-3:], []string{"--", "/api", "-v"})
		if isRight != test.enrolled || !test.enrolled && change != nil {
			t.Errorf("%s runs %q", name, args)
		}
	}
}

func TestPodsThatWaitedStartOneByOne(t *testing.T) {
	n, now := new(Node), time.Now()
	if !n.mayRelease(now) || n.mayRelease(now.Add(releasePeriod/2)) || !n.mayRelease(now.Add(releasePeriod)) {
		t.Error("the starts are not one period apart")
	}
}

func TestPodsDoNotWaitForARuntimeThatCannotServe(t *testing.T) {
	tooOld := kube.CheckRuntime("containerd", "1.7.0")
	for n, want := range map[*Node]int{
		{runtimeSeen: time.Now()}:                         http.StatusServiceUnavailable,
		{runtimeSeen: time.Now().Add(-kube.AbsenceLimit)}: http.StatusOK,
		{registered: true, tooOld: tooOld}:                http.StatusOK,
	} {
		answer := httptest.NewRecorder()
		n.serveTurn(answer, httptest.NewRequest(http.MethodGet, "/", nil))
		if answer.Code != want {
			t.Errorf("want %d, and got %d: %s", want, answer.Code, answer.Body)
		}
	}
}
