package node

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"

	"lull.example/lull/internal/kube"
)

func TestContainersThatAreBeingStoppedAreFound(t *testing.T) {
	started := meta.Now()
	killed := func(container string, after time.Duration) []core.Event {
		return []core.Event{{InvolvedObject: core.ObjectReference{UID: "1", FieldPath: "spec.containers{" + container + "}"}, LastTimestamp: meta.NewTime(started.Add(after))}}
	}
	for name, test := range map[string]struct {
		deleted  *meta.Time
		kills    []core.Event
		stopping bool
	}{
		"a running one":           {},
		"a deleted one":           {deleted: &started, stopping: true},
		"one whose probe failed":  {kills: killed("web", time.Minute), stopping: true},
		"one that has restarted":  {kills: killed("web", -time.Minute)},
		"one beside a killed one": {kills: killed("logs", time.Minute)},
	} {
		pod := core.Pod{ObjectMeta: meta.ObjectMeta{UID: "1", DeletionTimestamp: test.deleted}}
		pod.Status.ContainerStatuses = []core.ContainerStatus{{Name: "logs"}, {Name: "web", State: core.ContainerState{Running: &core.ContainerStateRunning{StartedAt: started}}}}
		if got := findStopping([]core.Pod{pod}, test.kills); (got != "") != test.stopping {
			t.Errorf("for %s, the answer is %q", name, got)
		}
	}
}

func TestThePluginRegistersOnlyOnceNothingIsStopping(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		n := &Node{findStopping: func(context.Context) (string, error) {
			switch time.Since(began) / kube.AbsenceLimit {
			case 0:
				return "", errors.New("the API server does not answer")
			case 1, 2:
				return "container web", nil
			}
			return "", nil
		}}
		time.AfterFunc(kube.AbsenceLimit*5/2, func() {
			answer := httptest.NewRecorder()
			n.serveTurn(answer, httptest.NewRequest(http.MethodGet, "/", nil))
			if answer.Code != http.StatusTooEarly {
				t.Errorf("an enrolled pod is told %d: %s", answer.Code, answer.Body)
			}
		})
		n.awaitQuiet(t.Context())
		if waited := time.Since(began); waited != 3*kube.AbsenceLimit || n.isPostponed() {
			t.Errorf("it waited for %v", waited)
		}
	})
}
