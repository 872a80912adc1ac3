//go:build linux

package finding

import (
	"os"
	"path/filepath"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

const recoversItself = `package main

import (
	"net/http"
	"net/http/httptest"
	"time"
)

func handle(http.ResponseWriter, *http.Request) {
	defer func() { recover() }()
	panic("boom")
}

func main() {
	server := httptest.NewServer(http.HandlerFunc(handle))
	for range time.Tick(10 * time.Millisecond) {
		if reply, err := http.Get(server.URL); err == nil {
			reply.Body.Close()
		}
	}
}
`

func TestOwnPanicsAreFoundInAFolderThatLooksLikeALibrarys(t *testing.T) {
	t.Parallel()
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	dir := filepath.Join(rig.Dir(t), "me@vm", "vendor", "app")
	rig.Check(t, os.MkdirAll(dir, 0o700))
	rig.Check(t, os.WriteFile(filepath.Join(dir, "go.mod"), []byte("module app\ngo 1.25\n"), 0o600))
	rig.Check(t, os.WriteFile(filepath.Join(dir, "main.go"), []byte(recoversItself), 0o600))
	if out, err := f.Admin.Command(t.Context(), "build", "-C", dir, "-o", "app").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	rig.Must(f.Hosts[0].Launch(group, group, filepath.Join(dir, "app")))
	f.Admin.Do("break", group, "handler-panic", "--log", "{value}", "--times", "1", "--new-group")
	rig.Until(t, "the panic is listed", func() bool { return len(rig.Ask[api.HitList](f.Admin, "hits").Hits) > 0 })
}
