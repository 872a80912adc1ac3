package install

import (
	"os"
	"path/filepath"
	"testing"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes/fake"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/home"
)

func TestOnlyAnOnlyCoordinatorWithItsKeyStartsWithoutATicket(t *testing.T) {
	secret := &core.Secret{Data: map[string][]byte{"coordinator": []byte("ticket")}}
	only, ofThree := Coordinator{Addresses: []string{"a"}}, Coordinator{Addresses: []string{"a", "b", "c"}}
	empty, used := home.Home(t.TempDir()), home.Home(t.TempDir())
	must.Succeed(t, os.WriteFile(used.Identity(), nil, 0o600))
	if got := [3]string{only.ticket(used, secret), only.ticket(empty, secret), ofThree.ticket(used, secret)}; got != [3]string{"", "ticket", "ticket"} {
		t.Errorf("the tickets are %q", got)
	}
}

// The chart gives the pod a LULL_HOME, which is all that `kubectl exec` passes on.
func TestACommandInACoordinatorsPodFindsItsHome(t *testing.T) {
	podsHome := filepath.Join(t.TempDir(), "home")
	t.Setenv(home.Variable, podsHome)
	secret := &core.Secret{ObjectMeta: meta.ObjectMeta{Name: ticketSecret, Namespace: "lull"}, Data: map[string][]byte{"coordinator": nil}}
	c := Cluster{Client: fake.NewClientset(secret), Namespace: "lull"}
	own := Coordinator{Dir: t.TempDir(), Address: "127.0.0.1", IP: "127.0.0.1", Command: []string{"sh", "-c", `mkdir -p "$LULL_HOME" && touch "$LULL_HOME/login"`}}
	must.Succeed(t, c.RunCoordinator(t.Context(), own))
	if homes := must.Get(filepath.Glob(own.Dir + "/*/login")); len(homes) != 1 || !os.SameFile(must.Get(os.Stat(homes[0])), must.Get(os.Stat(podsHome+"/login"))) {
		t.Errorf("the pod's home is not the coordinator's, of %q", homes)
	}
}
