package fleetfile

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const clean = `services:
  - group: pricing
    command: [bin/pricing, --port, "0", "a b"]
    replicas: 2
    env: {MODE: "0755", SAFE: "no"}
  - group: store
    name: main-store
    command: [redis-server]
    dir: data
    host: h2
    probes: [":9091=tcp://127.0.0.1:6379"]
`

// parse leaves out where each service is, which differs between spellings.
func parse(t *testing.T, text string) []Process {
	t.Helper()
	processes, err := Parse("fleet.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	for i := range processes {
		processes[i].Source = ""
	}
	return processes
}

func TestACleanFile(t *testing.T) {
	dir, err := filepath.Abs(".")
	if err != nil {
		t.Fatal(err)
	}
	first := Process{Group: "pricing", Name: "pricing-1", Command: []string{filepath.Join(dir, "bin/pricing"), "--port", "0", "a b"}, Env: []string{"MODE=0755", "SAFE=no"}, Dir: dir}
	second := first
	second.Name = "pricing-2"
	store := Process{Group: "store", Name: "main-store", Host: "h2", Command: []string{"redis-server"}, Probes: []string{":9091=tcp://127.0.0.1:6379"}, Dir: filepath.Join(dir, "data")}
	if got, want := parse(t, clean), []Process{first, second, store}; !reflect.DeepEqual(got, want) {
		t.Fatalf("got  %+v\nwant %+v", got, want)
	}
}

func TestOtherSpellingsReadTheSame(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	for name, text := range map[string]string{
		"CRLF":             with("\n", "\r\n"),
		"CR":               with("\n", "\r"),
		"BOM":              "\ufeff" + clean,
		"UTF-16":           utf16,
		"blank lines":      with("\n", "  \n\n"),
		"key case":         with("services", "Services", "group", "GROUP"),
		"no quotes":        with(`"0"`, "0", `"0755"`, "0755", `"no"`, "no"),
		"quoted number":    with("replicas: 2", `replicas: "2"`),
		"markers":          "# staging\n---\n" + clean + "---\n",
		"empty value":      with("replicas: 2", "replicas: 2\n    host:"),
		"command line":     with(`[bin/pricing, --port, "0", "a b"]`, `bin/pricing --port 0 'a b'`),
		"env list":         with(`{MODE: "0755", SAFE: "no"}`, "[MODE=0755, SAFE=no]"),
		"merge":            "x-common: &common {replicas: 2, group: other}\n" + with("replicas: 2", "<<: *common"),
		"merge of itself":  with("env: {", "env: &env {<<: *env, "),
		"zero replicas":    clean + "  - {group: off, command: [x], replicas: 0}\n",
		"no final newline": strings.TrimSpace(clean),
	} {
		t.Run(name, func(t *testing.T) {
			if got, want := parse(t, text), parse(t, clean); !reflect.DeepEqual(got, want) {
				t.Fatalf("got  %+v\nwant %+v", got, want)
			}
		})
	}
}

func TestNumbersSkipNamesThatAreTaken(t *testing.T) {
	var names []string
	for _, process := range parse(t, "services: [{group: a, command: x, replicas: 2}, {group: a, name: a-1, command: x}, {group: a, name: b, command: x, replicas: 2}]") {
		names = append(names, process.Name)
	}
	if got, want := strings.Join(names, " "), "a-2 a-3 a-1 b-1 b-2"; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}

func TestErrorsGiveTheLineAndTheCause(t *testing.T) {
	const start = "services:\n  - group: a\n"
	const whole = start + "    command: [x]\n"
	for text, want := range map[string]string{
		"":                                          "f:1: the file is empty",
		"service: []":                               `f:1: a fleet file has no key "service"; did you mean "services"?`,
		"services:\n  a: {command: x}":              "f:2: `services` must be a list",
		start:                                       "f:2: this service has no `command`",
		start + "    command: []":                   "f:3: `command` names no program",
		start + "    command: x > log":              "f:3: `command` is not run by a shell",
		start + "    command: x 'y":                 "f:3: `command` has an unclosed quote",
		start + "    command: [x, a: b]":            "f:3: each item of `command` must be plain text",
		start + "\tcommand: [x]":                    "f:3: this line is indented with a tab",
		start + "    command: [x, *.go]":            "f:3: not valid YAML",
		start + "    command: [x,\u00a0y]":          "f:3: this line has a no-break space",
		start + "    command:\u00a0[x]\n    dir: d": "f:3: this line has a no-break space",
		start + "    command: [x, “y”]":             "f:3: each item of `command` starts with a curly quote",
		"```yaml\n" + whole:                         "f:1: this line is a Markdown fence",
		whole + "    replica: 2":                    `f:4: a service has no key "replica"; did you mean "replicas"?`,
		whole + "    replicas: 1.5":                 "f:4: `replicas` must be a whole number",
		whole + "    replicas: 10001":               "f:2: the file has more than the limit of 10000",
		whole + "    Group: b":                      `f:4: "group" is already set on line 2`,
		whole + "    host: ../up":                   `f:4: "../up" cannot be a host`,
		whole + "    env: {A=b}":                    `f:4: "A=b" cannot name a variable`,
		whole + "    env: [A]":                      `f:4: "A" in ` + "`env`",
		whole + "---\n" + whole:                     "f:4: a second document",
		whole + "    name: caf\xe9 \n":              "save the file as UTF-8",
		strings.Repeat("#", MaxBytes) + "#":         "larger than the limit",
		whole + "    name: n\n  - {group: b, name: n, command: x}":                                                           `f:5: the name "n" is already used on line 2`,
		"x-a: &a {group: a, command: [" + strings.Repeat("x,", 2000) + "]}\nservices: [" + strings.Repeat("*a,", 2000) + "]": "limit of 1000000 values",
	} {
		if _, err := Parse("f", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.100q gave %v, want %s", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(clean))
	f.Add([]byte("x-a: &a {group: a, <<: [*a]}\nservices: [{<<: *a, command: x 'y', env: [A=b]}]"))
	f.Fuzz(func(t *testing.T, data []byte) {
		processes, err := Parse("f", data)
		if err != nil && !strings.HasPrefix(err.Error(), "f") {
			t.Fatalf("%q does not name the file", err)
		}
		names := map[string]bool{}
		for _, p := range processes {
			if p.Group == "" || len(p.Command) == 0 || names[p.Name] || !filepath.IsLocal(p.Name) || strings.Contains(p.Name+p.Host, "/") {
				t.Fatalf("%+v cannot be run", p)
			}
			names[p.Name] = true
		}
	})
}

func TestDotsLeadWhereTheKernelTakesThem(t *testing.T) {
	root := t.TempDir()
	for _, err := range []error{
		os.MkdirAll(root+"/project/deploy", 0o755),
		os.WriteFile(root+"/project/run", nil, 0o755),
		os.Symlink("project/deploy", root+"/link"),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Chdir(root + "/link")
	for file, project := range map[string]string{
		"fleet.yaml": "..", "../fleet.yaml": ".", root + "/link/fleet.yaml": "..", root + "/link/../fleet.yaml": ".", root + "/fleet.yaml": "link/..",
	} {
		processes, err := Parse(file, fmt.Appendf(nil, "services: [{group: a, command: [%s/run], dir: %[1]s}]", project))
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range []string{processes[0].Command[0], processes[0].Dir + "/run"} {
			if _, err := os.Stat(path); err != nil {
				t.Errorf("%s: %v", file, err)
			}
		}
	}
}
