package symbols

import "testing"

func TestNamesAreTakenApart(t *testing.T) {
	for name, want := range map[string][4]string{
		"main.main":                           {"main", "", "main", "main.main"},
		"net/http.(*conn).serve.func1":        {"net/http", "(*conn).serve", "func1", "net/http.(*conn).serve.func1"},
		"gopkg.in/yaml%2ev3.Node.Decode":      {"gopkg.in/yaml.v3", "Node", "Decode", "gopkg.in/yaml.v3.Node.Decode"},
		"a/b.(*Set[go.shape.[]c/d.Item]).Add": {"a/b", "(*Set)", "Add", "a/b.(*Set[...]).Add"},
		"slices.Sort[[]c/d.Item,c/d.Item]":    {"slices", "", "Sort", "slices.Sort[[]c/d.Item,c/d.Item]"},
		"crosscall2":                          {"", "", "crosscall2", "crosscall2"},
	} {
		if got := [4]string{PackageOf(name), ReceiverName(name), BaseName(name), DisplayName(name)}; got != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestFunctionsAreNamedAsTheirPackagesAre(t *testing.T) {
	table := &Table{packages: map[string]string{"a/client/v3": "clientv3", "a/server/v3": "server", "gopkg.in/yaml.v3": "yaml", "net/http": "http"}}
	for name, want := range map[string]string{
		"a/client/v3.(*kv).Put":          "clientv3.(*kv).Put",
		"a/server/v3.Keep[go.shape.int]": "server.Keep[...]",
		"gopkg.in/yaml%2ev3.Marshal":     "yaml.Marshal",
		"net/http.Get":                   "",
		"unknown/v2.Get":                 "",
	} {
		if got := table.NameInSource(name); got != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}
