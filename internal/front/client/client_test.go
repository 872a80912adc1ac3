package client

import (
	"os"
	"path/filepath"
	"testing"
)

func TestLocalFile(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{"go.mod": "module example.com/shop/v2", "main.go": "", "pricing/quote.go": "", "pricing/key.pem": "", "api/quote.go": ""} {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for file, want := range map[string]string{
		filepath.Join(root, "main.go"):            "main.go",
		"example.com/shop/v2/main.go":             "main.go",
		"example.com/shop/v2/pricing/quote.go":    "pricing/quote.go",
		"/ci/build/pricing/quote.go":              "pricing/quote.go",
		"/ci/other/main.go":                       "",
		"example.com/lib@v1.0.0/pricing/quote.go": "",
		filepath.Join(root, "pricing/key.pem"):    "",
	} {
		got, found := LocalFile(filepath.Join(root, "api"), file)
		if found != (want != "") || found && got != filepath.Join(root, want) {
			t.Errorf("%s was found at %q, want %q", file, got, want)
		}
	}
}

func TestSplitAssignment(t *testing.T) {
	for text, want := range map[string]string{"x=1": "x|1", `m["a=b"] = x == y`: `m["a=b"]|x == y`, "x == 1": "", "x += 1": "", "x =": ""} {
		target, value, ok := SplitAssignment(text)
		if ok != (want != "") || ok && target+"|"+value != want {
			t.Errorf("%s gave %q, %q, %v", text, target, value, ok)
		}
	}
}
