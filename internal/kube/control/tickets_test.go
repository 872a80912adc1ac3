package control

import (
	"errors"
	"slices"
	"testing"
	"time"

	authorization "k8s.io/api/authorization/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/fake"
	faking "k8s.io/client-go/testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/kube"
)

func loginOf(user string, role api.Role, age time.Duration) login {
	return login{ObjectMeta: meta.ObjectMeta{CreationTimestamp: meta.NewTime(time.Now().Add(-age))}, Spec: kube.TicketSpec{User: user}, Status: &kube.TicketStatus{Role: role}}
}

func TestARoleWhoseLoginWasDeletedIsFound(t *testing.T) {
	given := map[string]string{}
	for _, user := range []string{"kept", "deleted", "demoted", "promoted", "arriving"} {
		given[ledgerKey(user, api.RoleDebug)] = user
	}
	var revoked []string
	for _, key := range unvouched(given, []login{
		loginOf("kept", api.RoleDebug, 0), loginOf("demoted", api.RoleLook, 0), loginOf("promoted", api.RoleAdmin, 0),
		loginOf("deleted", "", 0), {Spec: kube.TicketSpec{User: "arriving"}},
	}) {
		revoked = append(revoked, given[key])
	}
	if slices.Sort(revoked); !slices.Equal(revoked, []string{"deleted", "demoted"}) {
		t.Errorf("it revokes %q", revoked)
	}
}

func TestAnOldLoginDoesNotEndAFreshOneWithAHigherRole(t *testing.T) {
	if !isFresh(api.RoleLook, []login{loginOf("ada", api.RoleLook, loginLife), loginOf("ada", api.RoleDebug, 0)}) {
		t.Error("a promoted user is revoked a week after her first login")
	}
	if isFresh(api.RoleDebug, []login{loginOf("ada", api.RoleDebug, loginLife), loginOf("ada", api.RoleLook, 0)}) {
		t.Error("a lower role's login prolongs a higher one's")
	}
}

func TestNoTicketHasMoreThanTheRoleThatTheAPIServerChecked(t *testing.T) {
	cluster := fake.NewClientset()
	cluster.PrependReactor("create", "subjectaccessreviews", func(faking.Action) (bool, runtime.Object, error) {
		return true, &authorization.SubjectAccessReview{Status: authorization.SubjectAccessReviewStatus{Allowed: true}}, nil
	})
	cluster.PrependReactor("*", "configmaps", func(faking.Action) (bool, runtime.Object, error) {
		return true, nil, errors.New("it gives a role")
	})
	c := controller{Config: Config{Cluster: cluster}}
	if status, err := c.decide(t.Context(), kube.TicketSpec{User: "ada"}); err != nil || status.Refusal == "" {
		t.Errorf("a request with no checked role got %v, %v", status, err)
	}
}
