package source

import (
	"cmp"
	"encoding/binary"
	"go/ast"
	"go/scanner"
	"go/token"
	"go/types"
	"hash/fnv"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// A wording is enough of a file's text to find one of its statements in another version of it.
type wording struct {
	Sum string `json:"sum,omitempty"` // see api.SourceSum
	// Lines has a hash of each line, which is zero if it has no code. A library's are not stored.
	Lines []byte `json:"lines,omitempty"`
	// Declarations has the lines of each declared function, by name.
	Declarations map[string]lines `json:"declarations,omitempty"`
}

const lineHashSize = 4

// wordingOf takes a nil file for a text that is not Go, such as a //line comment can name.
func wordingOf(text string, files *token.FileSet, file *ast.File) wording {
	w, code := wording{Sum: api.SourceSum(text)}, strings.Split(text, "\n")
	if file != nil {
		code, w.Declarations = tokensByLine(text), declarationsOf(files, file)
	}
	for _, line := range code {
		var sum uint32
		if line = strings.TrimSpace(line); line != "" {
			sum = uint32(Hash(line)) | 1
		}
		w.Lines = binary.LittleEndian.AppendUint32(w.Lines, sum)
	}
	return w
}

// tokensByLine leaves out comments and layout.
func tokensByLine(text string) (code []string) {
	lines := make([]strings.Builder, strings.Count(text, "\n")+1)
	file := token.NewFileSet().AddFile("", -1, len(text))
	var s scanner.Scanner
	s.Init(file, []byte(text), nil, 0)
	for at, kind, literal := s.Scan(); kind != token.EOF; at, kind, literal = s.Scan() {
		if literal != "\n" {
			lines[file.PositionFor(at, false).Line-1].WriteString(cmp.Or(literal, kind.String()) + " ")
		}
	}
	for i := range lines {
		code = append(code, lines[i].String())
	}
	return code
}

func declarationsOf(files *token.FileSet, file *ast.File) map[string]lines {
	found := map[string]lines{}
	for _, declaration := range file.Decls {
		fn, ok := declaration.(*ast.FuncDecl)
		if !ok {
			continue
		}
		name := fn.Name.Name
		if fn.Recv.NumFields() > 0 {
			name = strings.TrimPrefix(types.ExprString(fn.Recv.List[0].Type), "*") + "." + name
		}
		on := lines{files.PositionFor(fn.Pos(), false).Line, files.PositionFor(fn.End(), false).Line}
		if earlier, ok := found[name]; ok { // as init may be
			on.First = earlier.First
		}
		found[name] = on
	}
	return found
}

// Hash is the same in every release, since statements are stored.
func Hash(parts ...string) uint64 {
	hash := fnv.New64a()
	for _, part := range parts {
		hash.Write(append([]byte(part), 0))
	}
	return hash.Sum64()
}

// A passage is the lines that have code in one function, or outside all functions.
type passage struct {
	name    string
	numbers []int
	hashes  []string
}

func (w wording) passageNamed(name string) passage {
	p := passage{name: name}
	for i := range len(w.Lines) / lineHashSize {
		hash := string(w.Lines[i*lineHashSize:][:lineHashSize])
		if on, ok := w.Declarations[name]; hash != "\x00\x00\x00\x00" && (ok && on.contain(i+1) || name == "" && w.passageOf(i+1) == "") {
			p.numbers, p.hashes = append(p.numbers, i+1), append(p.hashes, hash)
		}
	}
	return p
}

// passageOf names the smallest declaration around a line.
func (w wording) passageOf(line int) (name string) {
	for other, on := range w.Declarations {
		if on.contain(line) && (name == "" || on.First > w.Declarations[name].First) {
			name = other
		}
	}
	return name
}

// contexts says how many lines before and after a statement each of its keys takes in. The first takes all.
var contexts = [...][2]int{{1 << 30, 1 << 30}, {3, 3}, {2, 0}, {1, 1}, {0, 0}}

func (p passage) key(i, context int) uint64 {
	before, after := p.hashes[max(0, i-contexts[context][0]):i], p.hashes[i+1:min(len(p.hashes), i+1+contexts[context][1])]
	return Hash(strings.Join(before, ""), p.hashes[i], strings.Join(after, ""))
}

func (p passage) linesWith(key uint64, context int) (numbers []int) {
	for i, number := range p.numbers {
		if p.key(i, context) == key {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// lineKeys has a key for each context, or zero where that does not tell the line from the others of its passage.
type lineKeys [len(contexts)]uint64

func (p passage) keysOf(line int) (keys lineKeys) {
	if i := slices.Index(p.numbers, line); i >= 0 {
		for context := range keys {
			if key := p.key(i, context); context == 0 || len(p.linesWith(key, context)) == 1 {
				keys[context] = key
			}
		}
	}
	return keys
}

// find returns the line that some keys were made for, or zero if none fits or they point to several.
func (p passage) find(keys lineKeys) (line int) {
	for context, key := range keys {
		switch numbers := p.linesWith(key, context); {
		case len(numbers) != 1:
		case context == 0:
			return numbers[0]
		case line != 0 && line != numbers[0]:
			return 0
		default:
			line = numbers[0]
		}
	}
	return line
}
