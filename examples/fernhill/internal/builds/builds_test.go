package builds

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lull.example/fernhill/internal/catalog"
)

func TestEachGroupLinksOtherClients(t *testing.T) {
	groupOf := map[string]string{}
	for n, group := range catalog.Groups {
		choice := strings.Join(slices.Sorted(strings.Lines(imports(n))), "")
		if other, taken := groupOf[choice]; taken {
			t.Errorf("%s and %s have the same clients", other, group.Name)
		}
		groupOf[choice] = group.Name
	}
}

func TestAClientCompiles(t *testing.T) {
	source := filepath.Join(t.TempDir(), "source")
	if err := generate(os.DirFS("../.."), source); err != nil {
		t.Fatal(err)
	}
	vet := exec.Command("go", "vet", "./clients/partner0")
	vet.Dir = source
	if out, err := vet.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
	if generate(os.DirFS("../.."), source) == nil || generate(os.DirFS("."), t.TempDir()+"/other") == nil {
		t.Error("an earlier build was overwritten, or another folder was taken for Fernhill's")
	}
}
