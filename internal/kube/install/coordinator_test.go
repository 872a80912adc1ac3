package install

import (
	"os"
	"testing"

	core "k8s.io/api/core/v1"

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
