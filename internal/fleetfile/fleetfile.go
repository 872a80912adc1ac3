// Package fleetfile reads the YAML file that lists a fleet's services. It is
// strict about meaning, lenient about spelling, and its errors give the line.
package fleetfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Limits on one file.
const (
	MaxBytes     = 4 << 20
	MaxProcesses = 10_000
)

// A Process is one replica of a service.
type Process struct {
	Group   string
	Name    string
	Host    string   // empty for the default host
	Command []string // a program with a folder in its name is absolute
	Env     []string // KEY=value
	Probes  []string // as for `lull run --probe`
	Dir     string   // absolute
	Source  string   // the service's place, as FILE:LINE
}

// Load reads the file at path.
func Load(path string) ([]Process, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the fleet file: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxBytes+1))
	if err != nil {
		return nil, fmt.Errorf("cannot read the fleet file: %w", err)
	}
	return Parse(path, data)
}

// Parse reads a fleet file's content. Its paths are relative to the folder of path.
func Parse(path string, data []byte) ([]Process, error) {
	if len(data) > MaxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d MiB; use `replicas`, or one file for each host", path, MaxBytes>>20)
	}
	dir, _ := filepath.Split(path)
	base := "/"
	if !filepath.IsAbs(dir) {
		var err error
		if base, err = os.Getwd(); err != nil {
			return nil, err
		}
	}
	p := &parser{path: path, dir: join(base, dir)}
	root, err := p.document(data)
	if err != nil {
		return nil, err
	}
	return p.fleet(root)
}

// join is filepath.Join, but for a .. after a symbolic link, which leads to the parent of the link's target.
func join(dir, path string) string {
	for part := range strings.SplitSeq(path, "/") {
		if part == ".." {
			if target, err := filepath.EvalSymlinks(dir); err == nil { // a folder that is missing is no link
				dir = target
			}
		}
		dir = filepath.Join(dir, part)
	}
	return dir
}

type parser struct {
	path, dir string
	values    int // read so far
}

func (p *parser) errorAt(node *yaml.Node, format string, args ...any) error {
	return fmt.Errorf("%s:%d: %s", p.path, node.Line, fmt.Sprintf(format, args...))
}

// document returns the file's one document that is not empty.
func (p *parser) document(data []byte) (*yaml.Node, error) {
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, fmt.Errorf("%s:1: the file is empty; it needs a list called `services`", p.path)
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, p.syntaxError(err, data)
		case isNull(document.Content[0]):
		case root != nil:
			return nil, p.errorAt(&document, "a second document starts here; put all services in one list")
		default:
			root = document.Content[0]
		}
	}
}

// syntaxError puts an error of the YAML library in the form of the others.
func (p *parser) syntaxError(err error, data []byte) error {
	text, line := strings.TrimPrefix(err.Error(), "yaml: "), "1" // it leaves out the first line's number
	if match := regexp.MustCompile(`line (\d+): (.*)`).FindStringSubmatch(text); match != nil {
		line, text = match[1], match[2]
	} else if strings.Contains(text, "UTF-") || strings.Contains(text, "control characters") {
		return fmt.Errorf("%s: %s; save the file as UTF-8 text", p.path, text)
	} else if strings.Contains(text, "anchor") {
		return fmt.Errorf("%s: %s; put quotes around a value that starts with *", p.path, text)
	}
	for _, slip := range slips {
		if at := regexp.MustCompile(slip.pattern).FindIndex(data); at != nil {
			return fmt.Errorf("%s:%d: %s", p.path, 1+bytes.Count(data[:at[0]], []byte("\n")), slip.advice)
		}
	}
	return fmt.Errorf("%s:%s: not valid YAML: %s", p.path, line, text)
}

const noBreakAdvice = "this line has a no-break space, as text copied from a page may; type an ordinary space"

// slips are causes of syntax errors that are hard to see, or to tell from the library's message.
var slips = []struct{ pattern, advice string }{
	{`(?m)^ *\t+ *[^\s#]`, "this line is indented with a tab; YAML needs spaces"},
	{`(?m)^[^#\n]*\x{a0}`, noBreakAdvice},
	{"(?m)^```", "this line is a Markdown fence; remove it"},
}
