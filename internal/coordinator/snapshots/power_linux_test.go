package snapshots

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/builds"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/target"
)

// mount returns the folder of a file system in an image.
func mount(t *testing.T, image string) string {
	dir := t.TempDir()
	if output, err := exec.Command("mount", "-o", "loop,commit=600", image, dir).CombinedOutput(); err != nil {
		t.Skipf("it needs the right to mount an image: %s", output)
	}
	t.Cleanup(func() { must.Succeed(t, exec.Command("umount", dir).Run()) })
	return dir
}

// A copy of a mounted image has only what has been synced, as a disk has when its power fails.
func TestALossOfPowerKeepsWhatWasListed(t *testing.T) {
	dir := t.TempDir()
	source, program, disk, after := filepath.Join(dir, "main.go"), filepath.Join(dir, "program"), filepath.Join(dir, "disk"), filepath.Join(dir, "after")
	if output, err := exec.Command("mkfs.ext4", "-q", disk, "32M").CombinedOutput(); err != nil {
		t.Skipf("it needs mkfs.ext4: %v %s", err, output)
	}
	openIn := func(root string) (*Store, *builds.Store, *segment.Store) {
		binaries, config := builds.Open(filepath.Join(root, "home", "builds")), open(t, Limits{}).config
		config.DB, config.SyncBuild = must.Get(store.Open(filepath.Join(root, "db"), store.Migration{})), binaries.Sync
		t.Cleanup(func() { must.Succeed(t, config.DB.Close()) })
		return must.Get(Open(config)), binaries, segment.Open(filepath.Join(root, "host", "segments"), 0)
	}
	s, binaries, disks := openIn(mount(t, disk))
	must.Succeed(t, os.WriteFile(source, []byte("package main\nfunc main() {}\n"), 0o600))
	must.Succeed(t, exec.Command("go", "build", "-o", program, source).Run())
	binary := must.Get(os.ReadFile(program))
	build := must.Get(target.Identify(bytes.NewReader(binary)))

	discarded := s.Begin("ada")
	discarded.Moments = []snapshot.Moment{{Hit: api.Hit{ID: "discarded"}}}
	must.Succeed(t, s.Finish(t.Context(), discarded, nil))
	must.Succeed(t, binaries.Put(build, func(file *os.File) error {
		_, err := file.Write(binary)
		return err
	}))
	k := s.Begin("ada")
	k.Moments = []snapshot.Moment{{Hit: api.Hit{ID: "kept"}, Members: []snapshot.Member{{Process: api.Process{Build: string(build)}}}}}
	w := must.Get(disks.Create(segment.Heaps))
	block, receipt := must.Get(w.Append([]byte("memory")))[0], must.Get(w.Close())
	must.Succeed(t, s.Finish(t.Context(), k, nil))
	must.Succeed(t, s.Remove(s.Find("discarded"), "ada", ""))
	must.Succeed(t, os.WriteFile(after, must.Get(os.ReadFile(disk)), 0o600))

	s, binaries, disks = openIn(mount(t, after))
	if got := listed(s); len(got) != 1 || got[0] != "kept" || string(must.Get(disks.Reading(receipt)(block))) != "memory" {
		t.Errorf("the store has %v", got)
	}
	file, err := binaries.Get(build)
	must.Succeed(t, err)
	defer file.Close()
	if !bytes.Equal(must.Get(io.ReadAll(file)), binary) {
		t.Error("the binary differs")
	}
}
