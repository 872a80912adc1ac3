package install

import (
	"os"
	"regexp"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	applying "k8s.io/client-go/applyconfigurations/apps/v1"
	"k8s.io/client-go/kubernetes/fake"

	"lull.example/lull/internal/base/must"
)

func TestARollbackBringsRollingUpdatesBack(t *testing.T) {
	c := Cluster{Client: fake.NewClientset(), Namespace: "lull"}
	sets := c.Client.AppsV1().StatefulSets(c.Namespace)
	helm := func(strategy *applying.StatefulSetUpdateStrategyApplyConfiguration) apps.StatefulSetUpdateStrategyType {
		set := applying.StatefulSet("lull-a", c.Namespace).WithSpec(applying.StatefulSetSpec().WithServiceName("lull").WithUpdateStrategy(strategy))
		return must.Get(sets.Apply(t.Context(), set, meta.ApplyOptions{FieldManager: "helm"})).Spec.UpdateStrategy.Type
	}
	usual := helm(nil)
	must.Succeed(t, c.EndRollingUpdates(t.Context(), []string{"lull-b", "lull-a"}))
	if got := must.Get(sets.Get(t.Context(), "lull-a", meta.GetOptions{})).Spec.UpdateStrategy.Type; got != apps.OnDeleteStatefulSetStrategyType {
		t.Fatalf("the upgrade's hook leaves the strategy %q", got)
	}
	helm(applying.StatefulSetUpdateStrategy().WithType(apps.OnDeleteStatefulSetStrategyType))
	if got := helm(nil); got != usual {
		t.Errorf("a rollback leaves the strategy %q", got)
	}
}

// The API server restores serviceAccountName from its alias, which Helm removes only if the chart has set it.
func TestARollbackTakesTheAgentsAccountAway(t *testing.T) {
	chart := string(must.Get(os.ReadFile("../../../deploy/helm/lull/templates/agents.yaml")))
	account := regexp.MustCompile(`serviceAccountName: (\S+)`).FindStringSubmatch(chart)[1]
	if !strings.Contains(chart, "serviceAccount: "+account) {
		t.Errorf("the agents would keep the account %s, which a rollback deletes", account)
	}
}
