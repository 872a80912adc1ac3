package weave

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"lull.example/lull/internal/base/must"
)

const sample = `package p

type T struct {
	a int // a comment
}

func (self *T) Run(first, second int) (n int, ok bool) {
	func() int { work(); return 0 }()
	if first > 0 {
		return 1, false
	}
	v := work(
		second,
	)
done:
	return v, ok
}

func twice(_ int) { work(); work() }
`

func TestHooksFindTheirPlaces(t *testing.T) {
	for _, c := range []struct {
		hook hook
		want []string
	}{
		{hook{"T", lastField, "b int"}, []string{"a int; b int // a comment"}},
		{hook{"T", afterField("a"), "b int"}, []string{"a int; b int // a comment"}},
		{hook{"T.Run", entry, "h($recv, $1, $result)"}, []string{"ok bool) { h(self, second, n);\n"}},
		{hook{"T.*", before("work"), "h()"}, []string{"\th(); v := work("}},
		{hook{"T.Run", after("work"), "h($lhs)"}, []string{"\t); h(v)\n"}},
		{hook{"T.Run", returns, "h($first, $last)"}, []string{"h(1, false); return 1", "h(v, ok); return v", "work(); return 0"}},
	} {
		s := parseSource("/src/p.go", []byte(sample))
		if err := c.hook.place([]*source{s}); err != nil {
			t.Fatalf("%s: %v", c.hook.code, err)
		}
		got, ok := strings.CutPrefix(string(s.woven()), "//line /src/p.go:1:1\n")
		if !ok || strings.Count(got, "\n") != strings.Count(sample, "\n") {
			t.Errorf("%s moved lines:\n%s", c.hook.code, got)
		}
		for _, want := range c.want {
			if !strings.Contains(got, want) {
				t.Errorf("no %q in:\n%s", want, got)
			}
		}
	}
}

func TestHookWithNoSinglePlaceFails(t *testing.T) {
	for _, h := range []hook{
		{"T.Gone", entry, "h()"},
		{"T.Run", lastField, "b int"},
		{"T.Run", before("rest"), "h()"},
		{"twice", before("work"), "h()"},
		{"twice", entry, "h($0)"},
	} {
		if err := h.place([]*source{parseSource("p.go", []byte(sample))}); err == nil || !strings.Contains(err.Error(), h.in) {
			t.Errorf("%s in %s: %v", h.code, h.in, err)
		}
	}
}

func TestUnknownLibraryVersionCostsOnlyItsTransport(t *testing.T) {
	dir := t.TempDir()
	must.Succeed(t, os.CopyFS(dir, fstest.MapFS{
		"go.mod":       {Data: []byte("module google.golang.org/grpc\n")},
		"call.go":      {Data: []byte("package grpc\n")},
		"main/main.go": {Data: []byte("package main\nimport _ \"google.golang.org/grpc\"\nfunc main() {}\n")},
	}))
	var said strings.Builder
	build := func() error {
		said.Reset()
		return Build(t.Context(), []string{"-C", dir, "-o", "program", "./main"}, Stdio{Err: &said})
	}
	for range 2 { // the second is from the cache
		must.Succeed(t, build())
		for _, want := range []string{"calls over gRPC", "Server.handleStream", "a newer lull"} {
			if !strings.Contains(said.String(), want) {
				t.Errorf("no %q in: %s", want, &said)
			}
		}
	}
	must.Succeed(t, os.WriteFile(filepath.Join(dir, "call.go"), []byte("package grpc\nvar x int = true\n"), 0o600))
	if err := build(); err == nil || !strings.Contains(said.String(), "call.go:2") || strings.Contains(said.String(), "hooks") {
		t.Errorf("a mistake in the source gave %v: %s", err, &said)
	}
}

func TestBuildFlags(t *testing.T) {
	usual := goEnv{GOVERSION: "go1.26.8", GOARCH: "amd64"}
	got, err := buildFlags("/my bin/lull", usual, []string{"-o", "x", "--debug-main", "."})
	if want := []string{"-toolexec='/my bin/lull' toolexec", "-gcflags=-N -l", "-gcflags=work=-N -l", "-o", "x", "."}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	for _, c := range []struct {
		env        goEnv
		args, want string
	}{
		{goEnv{"go1.27rc1", "linux", "amd64", "'--gcflags=all=-m -l'"}, "--debug-main", "-N -l"},
		{usual, "-compiler gccgo", "-compiler"},
		{usual, "--debug-main -gcflags=all=-m", "-N -l"},
		{goEnv{"go1.24.3", "linux", "amd64", ""}, "", "newer Go"},
		{goEnv{"go1.26.0", "linux", "386", ""}, "", "GOARCH=amd64"},
	} {
		if _, err := buildFlags("lull", c.env, strings.Fields(c.args)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v %s: %v", c.env, c.args, err)
		}
	}
}

func TestAnotherToolexecIsFound(t *testing.T) {
	for _, c := range []struct {
		goflags string
		args    []string
		want    string
	}{
		{"", []string{"-toolexec", "trace -v=1", "."}, "trace -v=1"},
		{"-toolexec=a", []string{"--toolexec=b", "."}, "b"},
		{"-trimpath '-toolexec=trace it'", []string{"."}, "trace it"},
		{"'-toolexec=/bin/lull toolexec'", []string{"."}, ""},
	} {
		if got, rest := splitToolexec(goEnv{GOFLAGS: c.goflags}, c.args); got != c.want || !slices.Equal(rest, []string{"."}) {
			t.Errorf("%+v: got %q and %q", c, got, rest)
		}
	}
}
