package expr

import (
	"fmt"
	"strings"
	"testing"

	"github.com/go-delve/delve/pkg/dwarf/godwarf"
)

func TestMessagesSplitAtTheBraceThatEndsAnExpression(t *testing.T) {
	for message, want := range map[string]string{
		"plain":                    "[{plain }]",
		"{{id} {order.ID}!":        "[{{ } {id}  order.ID} {! }]",
		`{m["}"]} {m[Key{1, 2}]}`:  `[{ m["}"]} {  m[Key{1, 2}]} { }]`,
		`{x.(*"a/b.v2".T).n}`:      `[{ x.(*"a/b.v2".T).n} { }]`,
		"a {b":                     "no }",
		"a {b +}":                  "not a Go expression",
		"{}":                       "not a Go expression",
		strings.Repeat("x", 5<<10): "the limit is 4096",
	} {
		parts, err := ParseMessage(message)
		if got := fmt.Sprint(parts); got != want && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%.40s: got %s (%v), want %s", message, got, err, want)
		}
	}
}

// namedPackages is a build that knows only those.
type namedPackages struct {
	Build
	names map[string]string
}

func (b namedPackages) PackageName(path string) string { return b.names[path] }
func (namedPackages) Type(string) godwarf.Type         { return nil }

func TestNamesAreSpelledAsGoSpellsThem(t *testing.T) {
	program := NewProgram(namedPackages{names: map[string]string{
		"gopkg.in/yaml.v3": "yaml", "math/rand/v2": "rand", "net/http": "http", "main": "main", "a/b": "b", "k8s.io/api/core/v1": "v1", "a/c++": "plus",
	}}, &Types{})
	for _, c := range [][3]string{
		{"*gopkg.in/yaml%2ev3.Node", "*gopkg.in/yaml.v3.Node", "*yaml.Node"},
		{"map[math/rand/v2.PCG][]net/http.Header", "map[math/rand/v2.PCG][]net/http.Header", "map[rand.PCG][]http.Header"},
		{"[]*k8s.io/api/core/v1.Pod", "[]*k8s.io/api/core/v1.Pod", "[]*v1.Pod"},
		{"func(...a/c++.T) a/unknown.T", "func(...a/c++.T) a/unknown.T", `func(...plus.T) "a/unknown".T`},
		{"main.Box[main.entry·2]", "main.Box[main.entry]", "main.Box[main.entry]"},
		{"main.Box[struct { a/b.x int; a/b.T }]", "main.Box[struct { x int; a/b.T }]", "main.Box[struct { x int; b.T }]"},
	} {
		if typ := newNamed(c[0], intType); TypeName(typ) != c[1] || program.ShortName(typ) != c[2] {
			t.Errorf("%s is spelled %s and %s", c[0], TypeName(typ), program.ShortName(typ))
		}
	}
}

func FuzzMessage(f *testing.F) {
	f.Add(`{{a} {m["}"]} {"a/b".C}`)
	f.Fuzz(func(t *testing.T, message string) {
		parts, err := ParseMessage(message)
		if err != nil {
			return
		}
		var again strings.Builder
		for _, part := range parts {
			again.WriteString(strings.ReplaceAll(part.Text, "{", "{{"))
			if part.Source != "" {
				again.WriteString("{" + part.Source + "}")
				Operand(part.Source)
			}
		}
		if again.String() != message {
			t.Errorf("the parts of %q make %q", message, again.String())
		}
	})
}
