//go:build linux

package shapes

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/fleettest"
)

func freeURL() string { return "http://" + rig.Must(fleettest.FreeAddress()).String() }

func buildEtcd(t *testing.T) (folder string) {
	folder = t.TempDir()
	rig.Check(t, fleettest.Build(t.Context(), rig.Lull(), "testdata/etcd", "-o", filepath.Join(folder, "etcd"), "go.etcd.io/etcd/server/v3"))
	return folder
}

// etcd's own main package, with no edit, shows a stack from Put, and from the loop that applies it, into a client.
func TestEtcd(t *testing.T) {
	bin := buildEtcd(t)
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

// The leader's only peer stalls until the client has gone.
func TestEtcdKnowsTheProposerThatGaveUp(t *testing.T) {
	etcd, client := filepath.Join(buildEtcd(t), "etcd"), rig.Program(rig.Lull(), "testdata/etcd", "--debug-main")
	f := rig.Start(t, fleettest.Config{Hosts: 1})
	url, peerURLs := freeURL(), map[string]string{"leader": freeURL(), "peer": freeURL()}
	options := func(name, url, election string) []string {
		return []string{
			"--name", name, "--data-dir", filepath.Join(f.Dir, name), "--election-timeout", election, "--listen-client-urls", url, "--advertise-client-urls", url,
			"--listen-peer-urls", peerURLs[name], "--initial-advertise-peer-urls", peerURLs[name], "--initial-cluster", "leader=" + peerURLs["leader"] + ",peer=" + peerURLs["peer"],
		}
	}
	peer := exec.CommandContext(t.Context(), etcd, options("peer", freeURL(), "50000")...)
	rig.Check(t, peer.Start())
	t.Cleanup(func() { _ = peer.Wait() }) // the test's context has killed it
	rig.Must(f.Hosts[0].Launch("etcd", "etcd", append([]string{etcd}, options("leader", url, "5000")...)...))
	rig.Must(exec.CommandContext(t.Context(), client, url, "colour", "red").Output())
	places := []string{"(*raft).appendEntry", "(*EtcdServer).parseProposeCtxErr", "txn.Put"}
	for _, place := range places {
		f.Admin.Do("break", "etcd", place, "--times", "1")
	}
	rig.Check(t, peer.Process.Signal(syscall.SIGSTOP))
	rig.Must(syscall.Wait4(peer.Process.Pid, nil, syscall.WUNTRACED, nil))
	writer := exec.CommandContext(t.Context(), client, url, "colour", "teal")
	rig.Check(t, writer.Start())
	t.Cleanup(func() { _ = writer.Wait() }) // it has been killed
	for _, next := range []func() error{writer.Process.Kill, func() error { return peer.Process.Signal(syscall.SIGCONT) }} {
		f.Admin.Wait()
		f.Admin.Do("continue")
		rig.Check(t, next())
	}
	f.Admin.Wait()
	frames := rig.Ask[api.Stack](f.Admin, "stack").Frames
	isProposer := func(frame api.Frame) bool {
		return frame.Hop == 1 && strings.HasSuffix(frame.Function, "(*kvServer).Put")
	}
	if !strings.HasSuffix(frames[0].Function, "txn.Put") || !slices.ContainsFunc(frames, isProposer) {
		t.Errorf("the entry has no proposer: %+v", frames)
	}
}
