package release

import (
	"debug/buildinfo"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"golang.org/x/mod/module"
	modzip "golang.org/x/mod/zip"

	"lull.example/lull/e2e/rig"
)

const (
	modulePath = "lull.example/lull"
	release    = "v1.2.3"
)

func need(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

// shelf returns a folder on disk from which any user can run programs.
func shelf(t *testing.T) string {
	dir := t.TempDir()
	rig.Check(t, os.Chmod(filepath.Dir(dir), 0o755))
	return dir
}

func checkVersion(t *testing.T, lull string) {
	t.Helper()
	if got := run(t, "/", nil, lull, "version"); got != "lull "+release {
		t.Errorf("%s says %q, want %s", lull, got, release)
	}
}

func TestPackages(t *testing.T) {
	need(t, "zip", "unzip", "tar", "dpkg-deb", "sha256sum")
	dir := shelf(t)
	run(t, dir, []string{"CLIENTS=darwin/arm64 windows/amd64"}, filepath.Join(checkout(), "scripts/release"), release, ".")
	if checked := run(t, dir, nil, "sha256sum", "--check", "lull_1.2.3_SHA256SUMS"); strings.Count(checked, ": OK") != 4 {
		t.Errorf("want sums for three archives and a .deb:\n%s", checked)
	}
	run(t, dir, nil, "tar", "-xf", "lull_1.2.3_linux_amd64.tar.gz")
	run(t, dir, nil, "tar", "-xf", "lull_1.2.3_darwin_arm64.tar.gz")
	run(t, dir, nil, "unzip", "lull_1.2.3_windows_amd64.zip")
	run(t, dir, nil, "dpkg-deb", "--extract", "lull_1.2.3_amd64.deb", "root")

	checkVersion(t, filepath.Join(dir, "lull_1.2.3_linux_amd64/lull"))
	for system, client := range map[string]string{"darwin": "lull_1.2.3_darwin_arm64/lull", "windows": "lull_1.2.3_windows_amd64/lull.exe"} {
		info := rig.Must(buildinfo.ReadFile(filepath.Join(dir, client)))
		if !slices.Contains(info.Settings, debug.BuildSetting{Key: "GOOS", Value: system}) {
			t.Errorf("%s was built with %v", client, info.Settings)
		}
		// It cannot run here, but the linker ends the strings that it is given with a zero.
		if !strings.Contains(string(rig.Must(os.ReadFile(filepath.Join(dir, client)))), release+"\x00") {
			t.Errorf("%s does not hold the version", client)
		}
	}
	if got := run(t, dir, nil, "dpkg-deb", "--field", "lull_1.2.3_amd64.deb", "Version"); got != "1.2.3" {
		t.Errorf("the .deb has version %s", got)
	}
	for file, want := range map[string]string{
		"lib/systemd/system/lull-agent.service":       "ExecStart=/usr/bin/lull agent",
		"lib/systemd/system/lull-coordinator.service": "ExecStart=/usr/bin/lull coordinator",
		"share/bash-completion/completions/lull":      "complete ",
		"share/zsh/vendor-completions/_lull":          "#compdef lull",
		"share/fish/vendor_completions.d/lull.fish":   "complete -c lull",
		"share/doc/lull/THIRD-PARTY-LICENSES":         "Permission is hereby granted",
		"share/doc/lull/docs/installing.md":           "# Installing",
		"share/doc/lull/journal/README.md":            "bugs/",
	} {
		if text, err := os.ReadFile(filepath.Join(dir, "root/usr", file)); !strings.Contains(string(text), want) {
			t.Errorf("the .deb's %s lacks %q (error: %v)", file, want, err)
		}
	}
	checkVersion(t, filepath.Join(dir, "root/usr/bin/lull"))
	doMainJob(t, filepath.Join(dir, "root/usr/bin/lull"))
}

// publish returns a git repository whose one commit, tagged as the release, has the checkout's files as they are now.
func publish(t *testing.T) string {
	need(t, "git")
	repository := t.TempDir()
	git := func(args ...string) {
		t.Helper()
		run(t, repository, nil, append([]string{"git", "-c", "user.name=test", "-c", "user.email=test@lull.example", "-c", "commit.gpgSign=false", "-c", "tag.gpgSign=false"}, args...)...)
	}
	git("init")
	git("--work-tree", checkout(), "add", "--all")
	git("commit", "--message", "Release")
	git("tag", release)
	return repository
}

func TestInstallFromGit(t *testing.T) {
	dir := shelf(t)
	run(t, dir, nil, "git", "clone", "file://"+publish(t), "clone")
	run(t, filepath.Join(dir, "clone"), []string{"GOBIN=" + dir}, "go", "install", "-trimpath", "-buildvcs=true", "./cmd/lull")
	rig.Check(t, os.RemoveAll(filepath.Join(dir, "clone")))
	checkVersion(t, filepath.Join(dir, "lull"))
	doMainJob(t, filepath.Join(dir, "lull"))
}

func TestInstallFromModuleProxy(t *testing.T) {
	dir := shelf(t)
	versions := filepath.Join(dir, "proxy", modulePath, "@v")
	rig.Check(t, os.MkdirAll(versions, 0o755))
	archive := rig.Must(os.Create(filepath.Join(versions, release+".zip")))
	rig.Check(t, modzip.CreateFromVCS(archive, module.Version{Path: modulePath, Version: release}, publish(t), release, ""))
	rig.Check(t, archive.Close())
	for name, text := range map[string]string{
		"list":            release + "\n",
		release + ".info": `{"Version": "` + release + `"}`,
		release + ".mod":  string(rig.Must(os.ReadFile(filepath.Join(checkout(), "go.mod")))),
	} {
		rig.Check(t, os.WriteFile(filepath.Join(versions, name), []byte(text), 0o644))
	}
	// The real module cache must not learn of this release. It only supplies the dependencies.
	run(t, checkout(), nil, "go", "mod", "download")
	downloads := filepath.Join(run(t, dir, nil, "go", "env", "GOMODCACHE"), "cache/download")
	run(t, dir, []string{
		"GOPROXY=file://" + filepath.Join(dir, "proxy") + ",file://" + downloads,
		"GOSUMDB=off", "GOMODCACHE=" + filepath.Join(dir, "modules"), "GOBIN=" + dir,
	}, "go", "install", "-trimpath", "-modcacherw", modulePath+"/cmd/lull@"+release)
	checkVersion(t, filepath.Join(dir, "lull"))
	doMainJob(t, filepath.Join(dir, "lull"))
}
