package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	authorization "k8s.io/api/authorization/v1"
	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/fake"
	faking "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/cache"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/knownbug"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/kube"
	"lull.example/lull/internal/kube/webhook"
)

// An execCluster has some pods, and a user who has every role and may exec in some namespaces.
type execCluster struct {
	controller
	mayExec []string
}

func newExecCluster(mayExec ...string) *execCluster {
	c, cluster := &execCluster{mayExec: mayExec}, fake.NewClientset()
	cluster.PrependReactor("create", "subjectaccessreviews", func(action faking.Action) (bool, runtime.Object, error) {
		asked := action.(faking.CreateAction).GetObject().(*authorization.SubjectAccessReview).Spec.ResourceAttributes
		mayExec := slices.Contains(c.mayExec, asked.Namespace) || slices.Contains(c.mayExec, meta.NamespaceAll)
		allowed := asked.Resource == kube.TicketResource || mayExec && asked.Verb+" "+asked.Resource+"/"+asked.Subresource == "create pods/exec"
		return true, &authorization.SubjectAccessReview{Status: authorization.SubjectAccessReviewStatus{Allowed: allowed}}, nil
	})
	c.Config = Config{Cluster: cluster, Enroller: webhook.Enroller{Key: "key", LongestPause: time.Hour}}
	c.cache = &clusterCache{pods: cache.NewStore(cache.MetaNamespaceKeyFunc)}
	return c
}

func (c *execCluster) run(t *testing.T, namespace, group string) *core.Pod {
	pod := &core.Pod{
		ObjectMeta: meta.ObjectMeta{Namespace: namespace, Name: group, Annotations: map[string]string{kube.GroupAnnotation: group}},
		Spec:       core.PodSpec{Containers: []core.Container{{Name: "main"}, {Name: "proxy"}}},
	}
	must.Succeed(t, c.Enroller.Enrol(namespace, pod))
	must.Succeed(t, c.cache.pods.Add(pod))
	return pod
}

func (c *execCluster) logIn(t *testing.T, role api.Role) login {
	return login{Status: must.Get(c.grant(t.Context(), kube.TicketSpec{User: "ada"}, role))}
}

func TestALoginGetsTheGroupsOfNamespacesInWhichItsUserMayExec(t *testing.T) {
	c := newExecCluster()
	c.run(t, "shop", "cart")
	c.run(t, "bank", "vault")
	c.run(t, "shop", "vault")
	c.run(t, "shop", "x,vault")
	c.run(t, "shop", " vault")
	c.run(t, "bank", "cart").Annotations[kube.ProofAnnotation] = "forged"
	if got := c.logIn(t, api.RoleDebug).Status; got.Refusal == "" || got.Role != "" {
		t.Errorf("a user who may exec nowhere got %+v", got)
	}
	if got := c.logIn(t, api.RoleAdmin).Status; got.Groups != "" || got.Role != api.RoleAdmin {
		t.Errorf("an administrator got %+v", got)
	}
	c.mayExec = []string{"shop"}
	if got := c.logIn(t, api.RoleDebug).Status; got.Groups != "cart,cart-hook,cart-proxy" || !slices.Equal(got.Namespaces, []string{"shop"}) {
		t.Errorf("a user who may exec in one namespace got %+v", got)
	}
	c.mayExec = []string{meta.NamespaceAll}
	if got := c.logIn(t, api.RoleLook).Status; got.Groups != "" || got.Role != api.RoleLook {
		t.Errorf("a user who may exec everywhere got %+v", got)
	}
	c.mayExec, c.WholeFleet = nil, true
	if got := c.logIn(t, api.RoleLook).Status; got.Groups != "" || got.Role != api.RoleLook {
		t.Errorf("with tickets for the whole fleet, a user got %+v", got)
	}
}

func TestALoginEndsOnceItsUserMayNotExecInOneOfItsGroups(t *testing.T) {
	c := newExecCluster("shop")
	cart := c.run(t, "shop", "cart")
	l := c.logIn(t, api.RoleDebug)
	expect := func(l login, want bool, when string) {
		t.Helper()
		if must.Get(c.keepsGroups(t.Context(), l, c.namespacesByGroup())) != want {
			t.Errorf("%s, the login stands: %v", when, !want)
		}
	}
	c.run(t, "bank", "vault")
	expect(l, true, "beside another's group")
	expect(loginOf("ada", api.RoleDebug, 0), false, "with no groups")
	namesake := c.run(t, "bank", "cart")
	expect(l, false, "with a pod of its group in another's namespace")
	must.Succeed(t, c.cache.pods.Delete(namesake))
	must.Succeed(t, c.cache.pods.Delete(cart))
	expect(l, true, "while its group has no pod")
	c.mayExec = nil
	expect(l, false, "once the right is gone")
}

func TestANarrowerLoginVouchesForNoWiderTicket(t *testing.T) {
	wide, narrow := loginOf("ada", api.RoleDebug, time.Hour), loginOf("ada", api.RoleDebug, 0)
	wide.Name, wide.Status.Groups, narrow.Name, narrow.Status.Groups = "wide", "cart,vault", "narrow", "cart"
	if _, superseded := newestOfEachRole([]login{wide, narrow}); len(superseded) > 0 {
		t.Error("the record of the wider ticket is deleted, so that is never reviewed again")
	}
	key, value := entryOf("ada", wide.Status)
	if given := map[string]string{key: value}; len(unvouched(given, []login{narrow})) == 0 || len(unvouched(given, []login{narrow, wide})) > 0 {
		t.Error("the wider ticket should end if, and only if, its record is deleted")
	}
}

func TestALoginDoesNotGetTheGroupOfAnothersWorkloadThatHasNoPod(t *testing.T) {
	c := newExecCluster("shop")
	vault := c.run(t, "bank", "vault")
	if got := c.logIn(t, api.RoleDebug).Status; got.Groups != "" {
		t.Fatalf("with no pod of her own, a user got %+v", got)
	}
	must.Succeed(t, c.cache.pods.Delete(vault))
	c.run(t, "shop", "vault")
	var showed error
	if groups := c.logIn(t, api.RoleDebug).Status.Groups; groups != "" {
		showed = fmt.Errorf("the user may read %s", groups)
	}
	knownbug.Expect(t, "idle-workloads-group-is-taken", showed)
}
