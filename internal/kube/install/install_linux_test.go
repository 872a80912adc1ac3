package install

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
)

func TestACoordinatorIsReadyAndAtHomeOnlyOnceItHasCaughtUp(t *testing.T) {
	const label = kube.HomeLabel + "a"
	c := Cluster{Client: fake.NewClientset(
		&core.Node{ObjectMeta: meta.ObjectMeta{Name: "old", Labels: map[string]string{label: "true"}}}, &core.Node{ObjectMeta: meta.ObjectMeta{Name: "new"}},
	)}
	var fleet []api.Coordinator
	probe := c.readiness(Coordinator{Name: "a", Node: "new", Address: "a:1"}, func(context.Context) (api.Status, error) {
		if fleet == nil {
			return api.Status{}, errors.New("no leader")
		}
		return api.Status{Coordinators: fleet}, nil
	})
	for i, listed := range [][]api.Coordinator{nil, {{Address: "a:1"}, {Address: "b:1", Ready: true}}, {{Address: "a:1", Ready: true}}} {
		fleet = listed
		answer := httptest.NewRecorder()
		probe(answer, httptest.NewRequest(http.MethodGet, "/", nil))
		homes := must.Get(c.Client.CoreV1().Nodes().List(t.Context(), meta.ListOptions{LabelSelector: label})).Items
		if hasCaughtUp := i == 2; (answer.Code == http.StatusOK) != hasCaughtUp || len(homes) != 1 || (homes[0].Name == "new") != hasCaughtUp {
			t.Errorf("with the coordinators %v, the probe gives %d, and the homes are %v", listed, answer.Code, homes)
		}
	}
}

func TestAnUninstallationRefusesToLeavePodsArmed(t *testing.T) {
	down := errors.New("no coordinator answers")
	for name, test := range map[string]struct {
		proof   string
		failure error
		refused bool
	}{"disarmed": {"proof", nil, false}, "armed": {"proof", down, true}, "not enrolled": {"", down, false}} {
		synctest.Test(t, func(t *testing.T) {
			pod := &core.Pod{ObjectMeta: meta.ObjectMeta{Name: "web", Annotations: map[string]string{kube.ProofAnnotation: test.proof}}, Status: core.PodStatus{Phase: core.PodRunning}}
			err := Cluster{Client: fake.NewClientset(pod)}.disarmPods(t.Context(), func(context.Context) error { return test.failure })
			if (err != nil) != test.refused {
				t.Errorf("with a pod that is %s, it gives %v", name, err)
			}
		})
	}
}

func TestCleaningSparesThePackagesAgent(t *testing.T) {
	dir := t.TempDir()
	other := filepath.Join(dir, "agent.db")
	must.Succeed(t, errors.Join(os.MkdirAll(filepath.Join(dir, "agent", "builds"), 0o700), os.WriteFile(other, nil, 0o600), removeState(dir)))
	if left := must.Get(os.ReadDir(dir)); len(left) != 1 || left[0].Name() != "agent.db" {
		t.Fatalf("it left %v", left)
	}
	must.Succeed(t, errors.Join(os.Remove(other), removeState(dir)))
	if _, err := os.Stat(dir); err == nil {
		t.Error("it left an empty folder")
	}
}

func TestAnUninstallationWaitsForPodsAtTheirGates(t *testing.T) {
	for waits, state := range map[bool]core.ContainerState{true: {Running: &core.ContainerStateRunning{}}, false: {Terminated: &core.ContainerStateTerminated{}}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
			defer cancel()
			pod := &core.Pod{Status: core.PodStatus{Phase: core.PodPending, InitContainerStatuses: []core.ContainerStatus{{Name: kube.GateContainer, State: state}}}}
			if err := (Cluster{Client: fake.NewClientset(pod)}).awaitGates(ctx); (err != nil) != waits {
				t.Errorf("with a gate in the state %v, it gives %v", state, err)
			}
		})
	}
}
