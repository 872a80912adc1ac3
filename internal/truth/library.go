package truth

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"go/version"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/base/goparse"
)

// Library returns a program that runs the examples of a standard package. Its own code is a copy of
// that package and of the internal ones that it imports, which must have no assembly.
func Library(importPath string) (Program, error) {
	release, err := askGo("env", "GOVERSION")
	if err != nil {
		return Program{}, err
	}
	language := strings.TrimPrefix(version.Lang(strings.TrimSpace(string(release))), "go")
	p := Program{map[string]string{"go.mod": "module " + Module + "\n\ngo " + language + "\n"}}
	listed, err := p.copyPackage(importPath, importPath)
	if err != nil {
		return p, err
	}
	var calls strings.Builder
	for _, name := range listed.XTestGoFiles {
		if !strings.HasPrefix(name, "example") {
			continue
		}
		file, err := p.copyFile(filepath.Join(listed.Dir, name), "examples/"+strings.ReplaceAll(name, "_test", ""), importPath)
		if err != nil {
			return p, err
		}
		for _, example := range doc.Examples(file) {
			if example.Output != "" && !hasGoStatement(example.Code) {
				fmt.Fprintf(&calls, "\texamples.Example%s()\n", example.Name)
			}
		}
	}
	p.Files["main.go"] = fmt.Sprintf(libraryMain, Module+"/examples", &calls)
	return p, nil
}

const libraryMain = `package main

import (
	"fmt"
	"os"

	examples %q
)

func main() {
	out := os.Stdout
	os.Stdout, _ = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	fmt.Scanln()
%s	fmt.Fprintln(out, "ok")
}
`

// askGo runs outside any module, which might need a newer Go.
func askGo(args ...string) ([]byte, error) {
	command := exec.Command("go", args...)
	command.Dir = os.TempDir()
	return command.Output()
}

func hasGoStatement(code ast.Node) (found bool) {
	for node := range ast.Preorder(code) {
		_, isGo := node.(*ast.GoStmt)
		found = found || isGo
	}
	return found
}

type listedPackage struct {
	Dir                   string
	GoFiles, XTestGoFiles []string
}

// standIns take the place of internal packages that reach into the runtime.
var standIns = map[string]string{
	"internal/godebug": `type Setting struct{}
func New(string) *Setting { return nil }
func (*Setting) Value() string { return "" }
func (*Setting) IncNonDefault() {}`,
	"internal/stringslite": `import "strings"
var Clone, HasPrefix, HasSuffix, Cut, IndexByte, Index = strings.Clone, strings.HasPrefix, strings.HasSuffix, strings.Cut, strings.IndexByte, strings.Index`,
	"internal/bytealg": `import ("bytes"; "strings")
var IndexByteString, LastIndexByteString, IndexByte = strings.IndexByte, strings.LastIndexByte, bytes.IndexByte
func MakeNoZero(n int) []byte { return make([]byte, n) }`,
}

// copyOf is the folder of a package's copy, which any other may import.
func copyOf(importPath string) string {
	return "std/" + strings.ReplaceAll(importPath, "internal", "inner")
}

func (p Program) copyPackage(importPath, subject string) (listed listedPackage, err error) {
	if source, ok := standIns[importPath]; ok {
		p.Files[copyOf(importPath)+"/standin.go"] = "package " + path.Base(importPath) + "\n" + source + "\n"
		return listed, nil
	}
	out, err := askGo("list", "-json", importPath)
	if err == nil {
		err = json.Unmarshal(out, &listed)
	}
	for i := 0; i < len(listed.GoFiles) && err == nil; i++ {
		if to := path.Join(copyOf(importPath), listed.GoFiles[i]); p.Files[to] == "" {
			_, err = p.copyFile(filepath.Join(listed.Dir, listed.GoFiles[i]), to, subject)
		}
	}
	if err != nil {
		return listed, fmt.Errorf("copy %s: %w", importPath, err)
	}
	return listed, nil
}

// copyFile points its imports of the subject, and of internal packages, at their copies.
func (p Program) copyFile(from, to, subject string) (*ast.File, error) {
	text, err := os.ReadFile(from)
	if err != nil {
		return nil, err
	}
	file, err := goparse.File(token.NewFileSet(), from, text, parser.ParseComments)
	if err != nil {
		return nil, err
	}
	p.Files[to] = string(text)
	for _, spec := range slices.Backward(file.Imports) {
		imported, _ := strconv.Unquote(spec.Path.Value)
		if imported != subject && !strings.Contains(imported, "internal") {
			continue
		}
		p.Files[to] = p.Files[to][:spec.Path.Pos()-file.FileStart] + strconv.Quote(Module+"/"+copyOf(imported)) + p.Files[to][spec.Path.End()-file.FileStart:]
		if imported != subject {
			if _, err := p.copyPackage(imported, subject); err != nil {
				return nil, err
			}
		}
	}
	return file, nil
}
