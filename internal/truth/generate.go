package truth

import (
	_ "embed"
	"fmt"
	"go/format"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

//go:embed testdata/model/model.go
var modelSource string

const goMod = "module " + Module + "\n\ngo 1.25\n\nrequire google.golang.org/protobuf v1.36.12\n"

const goSum = `google.golang.org/protobuf v1.36.12 h1:pJOKDDOyeXErUroCihFAd5LQuwXBSpVnKGrj5o/fwxc=
google.golang.org/protobuf v1.36.12/go.mod h1:HTf+CrKn2C3g5S8VImy6tdcUvCska2kB7j23XfzDpco=
`

// A variable is a name that a statement may use.
type variable struct {
	name, kind string
	// fixed says that nothing may assign it, as for a loop's counter.
	fixed bool
}

// A generator writes the functions of one package, with one statement on each line.
//
// A call that can change a variable is always a statement's only operation. Go leaves
// open the order of such a call and the reads around it, and the twin could differ.
type generator struct {
	*rand.Rand
	out     strings.Builder
	names   int
	common  []string // the kinds that it picks from
	detours bool
	idioms  bool
	callees []string // templates of calls that give an int
	calls   int      // how many more of those the function may have
}

// A block is where the generator is in a function.
type block struct {
	variables []variable
	declared  int // how many of them are of outer blocks
	depth     int // how much deeper blocks may nest
	exit      string
	inLoop    bool
}

// Generate returns the same program for the same arguments. Each of its three packages has that many random functions.
func Generate(seed uint64, functions int) Program {
	return generate(seed, functions, generator{common: commonKinds})
}

func generate(seed uint64, functions int, g generator) Program {
	p := Program{map[string]string{"go.mod": goMod, "go.sum": goSum, "model/model.go": modelSource}}
	g.Rand = rand.New(rand.NewPCG(seed, 0))
	below := ""
	for _, name := range []string{"stock", "shop", "main"} {
		g.out.Reset()
		g.line("package %s\n\nimport (\n\"context\"\n\"fmt\"\n\"slices\"\n\"strings\"\n", name)
		g.line("%q\n%q\n%s)", Module+"/model", "google.golang.org/protobuf/types/known/durationpb", below)
		g.line("var _, _, _, _ = fmt.Sprint, slices.Values[[]int], strings.SplitSeq, context.Background\nvar _ durationpb.Duration")
		g.line("type Service struct {\nmodel.Base\nName string\n}")
		if g.idioms {
			g.line(idiomGlobals)
		}
		var calls []string
		if len(g.callees) > 0 {
			g.line("var _ %s.Service", strings.Trim(below[strings.LastIndex(below, "/")+1:], "\"\n"))
		}
		for i := range functions {
			calls = append(calls, g.function(fmt.Sprint("F", i)))
		}
		file := name + "/" + name + ".go"
		if name == "main" {
			file = "main.go"
			g.main(calls)
		}
		text, err := format.Source([]byte(g.out.String()))
		if err != nil {
			panic(fmt.Sprintf("seed %d: %v\n%s", seed, err, &g.out))
		}
		p.Files[file], below, g.callees = string(text), fmt.Sprintf("%q\n", Module+"/"+name), nil
		for _, call := range calls {
			g.callees = append(g.callees, strings.ReplaceAll(call, "§", name+"."))
		}
	}
	return p
}

func (g *generator) line(format string, args ...any) { fmt.Fprintf(&g.out, format+"\n", args...) }

func (g *generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *generator) main(calls []string) {
	b := &block{variables: []variable{{name: "n", kind: "int"}}}
	g.line("func main() {\nfmt.Scanln()\nn := model.Number(%d)", g.IntN(99))
	for _, call := range calls {
		g.line("n = %s\nmodel.UseInt(n)", g.fill(b, strings.ReplaceAll(call, "§", "")))
	}
	g.line("fmt.Println(model.Sum)\n}")
}

// function writes one, and returns a template of its calls, in which § stands for its package.
func (g *generator) function(name string) string {
	b := &block{depth: 2, exit: "return ‹int›"}
	var parameters, arguments []string
	add := func(kind string) {
		v := variable{name: g.newName(), kind: kind}
		b.variables = append(b.variables, v)
		parameters, arguments = append(parameters, v.name+" "+kinds[kind].spelling), append(arguments, "‹"+kind+"›")
	}
	if g.IntN(2) == 0 {
		add("context")
	}
	add("int")
	for range 1 + g.IntN(4) {
		add(g.pick(g.common...))
	}
	header, call, result := name, "§"+name, "int"
	switch g.IntN(5) {
	case 0:
		header, call = "(s *Service) "+name, "(&§Service{Name: ‹string›})."+name
		b.variables = append(b.variables, variable{name: "s.Weight", kind: "int"})
	case 1:
		header += "[T any]"
		parameters, arguments = append(parameters, "extra T"), append(arguments, g.pick("int(‹int›)", "string(‹string›)", "‹pointer›", "‹item›"))
	}
	if g.IntN(3) == 0 {
		result = "(result int)"
		b.variables = append(b.variables, variable{name: "result", kind: "int"})
	}
	g.line("\nfunc %s(%s) %s {", header, strings.Join(parameters, ", "), result)
	g.calls = 2
	g.statements(b, 5+g.IntN(10))
	g.write(b, b.exit+"\n}")
	return call + "(" + strings.Join(arguments, ", ") + ")"
}

func (g *generator) newName() string {
	g.names++
	return fmt.Sprint("v", g.names)
}

func (b *block) inner(more ...variable) *block {
	inner := *b
	inner.variables, inner.declared, inner.depth = slices.Concat(b.variables, more), len(b.variables), b.depth-1
	return &inner
}

// named lists the variables of a kind that no other hides.
func (b *block) named(kind string, assignable bool) (names []string) {
	for i, v := range b.variables {
		hidden := slices.ContainsFunc(b.variables[i+1:], func(later variable) bool { return later.name == v.name })
		if v.kind == kind && !hidden && (!assignable || !v.fixed) {
			names = append(names, v.name)
		}
	}
	return names
}

var hole = regexp.MustCompile(`‹[^›]*›`)

// fill replaces each ‹kind› with a variable of that kind, or failing that with a new value.
func (g *generator) fill(b *block, template string) string {
	return hole.ReplaceAllStringFunc(template, func(found string) string {
		kind := strings.Trim(found, "‹›")
		if kind == "#" {
			return fmt.Sprint(g.IntN(99))
		}
		if names := b.named(kind, false); len(names) > 0 {
			return g.pick(names...)
		}
		return g.fill(b, kinds[kind].values[0])
	})
}

func (g *generator) write(b *block, template string) { g.line("%s", g.fill(b, template)) }
