//go:build linux

package shapes

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func freeURL() string { return "http://" + rig.Must(fleettest.FreeAddress()).String() }

// etcd's own main package, with no edit, shows a stack from Put, and from the loop that applies it, into a client.
func TestEtcd(t *testing.T) {
	bin := t.TempDir()
	rig.Check(t, fleettest.Build(t.Context(), rig.Lull(), "testdata/etcd", "-o", filepath.Join(bin, "etcd"), "go.etcd.io/etcd/server/v3"))
	client := rig.Program(rig.Lull(), "testdata/etcd", "--debug-main")

	f := rig.Start(t, fleettest.Config{Hosts: 2})
	url, peerURL := freeURL(), freeURL()
	rig.Must(f.Hosts[0].Launch("etcd", "etcd", filepath.Join(bin, "etcd"), "--data-dir", filepath.Join(f.Dir, "data"),
		"--listen-client-urls", url, "--advertise-client-urls", url,
		"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", "default="+peerURL))
	f.Admin.Do("break", "etcd", "v3rpc.(*kvServer).Put")
	writer := rig.Must(f.Hosts[1].Launch("client", "client", client, url, "colour", "teal"))
	f.Admin.Wait()

	frames := rig.Ask[api.Stack](f.Admin, "stack", "--locals").Frames
	var got []string
	for _, frame := range frames {
		if frame.Gap != "" || frame.Process == "client" && !frame.Library {
			got = append(got, frame.Function+string(frame.Gap))
		}
	}
	if !slices.Equal(got, []string{"main.save", "main.main"}) || frames[0].Process != "etcd" {
		t.Fatalf("the client's frames and the gaps are %v in %+v", got, frames)
	}
	save := slices.IndexFunc(frames, func(frame api.Frame) bool { return frame.Function == "main.save" })
	if sent, received := f.Admin.Print("key", "--frame", strconv.Itoa(save)), f.Admin.Print("string(r.Key)"); sent != `"colour"` || received != sent {
		t.Errorf("the key is %s in the client and %s in etcd", sent, received)
	}

	f.Admin.Do("break", "etcd", "txn.Put", "--times", "1")
	f.Admin.Do("continue")
	f.Admin.Wait()
	frames = rig.Ask[api.Stack](f.Admin, "stack").Frames
	proposer := slices.IndexFunc(frames, func(frame api.Frame) bool {
		return frame.Hop == 1 && strings.HasSuffix(frame.Function, "(*kvServer).Put")
	})
	if proposer < 0 || frames[proposer].Tie != api.ProposedBy || frames[len(frames)-1].Function != "runtime.main" || frames[len(frames)-1].Unproven {
		t.Errorf("the apply loop's stack does not reach the client: %+v", frames)
	}
	f.Admin.Finish()
	if state := writer.Wait(); !state.Success() {
		t.Errorf("the client: %v", state)
	}
}
