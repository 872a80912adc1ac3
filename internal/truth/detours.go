package truth

import (
	_ "embed"
	"fmt"
)

//go:embed testdata/model/detours.go
var detoursSource string

// GenerateDetours is Generate for a program that also panics and recovers, and that libraries call back.
func GenerateDetours(seed uint64, functions int) Program {
	p := generate(seed, functions, generator{common: commonKinds, detours: true})
	p.Files["model/detours.go"] = detoursSource
	return p
}

func (g *generator) detour(b *block, name string) {
	body := b.inner()
	body.inLoop, body.exit = false, "return"
	switch g.IntN(9) {
	case 0:
		g.write(b, g.pick("model.UseString(fmt.Sprint(model.Label{N: ‹int›}))", "model.UseBool(model.IsFault(‹int›))", "model.UseInt(model.Rank(‹int›))"))
	case 1:
		g.write(b, name+" := ‹shape›.Area\nmodel.UseInt("+name+"(‹#›))")
	case 2, 3:
		g.nest(b, body, g.pick("model.Once", "model.Reflect")+"(func() {")
		g.line("})")
	case 4, 5:
		g.nest(b, body, "model.Guard(func() {")
		g.write(body, "if ‹int›%3 != 0 {\n"+g.pick(`panic("generated")`, "model.Fail(‹int›)")+"\n}")
		g.statements(body, 1)
		g.line("})")
	case 6:
		body.variables, body.exit = append(body.variables, variable{name: name, kind: "int"}), "return other - 50" // a block may hide the first
		g.nest(b, body, fmt.Sprintf("slices.SortFunc([]int{‹#›, ‹#›}, func(%s, other int) int {", name))
		g.line("%s\n})", body.exit)
	case 7:
		body.exit = "return letter"
		g.nest(b, body, `_ = strings.Map(func(letter rune) rune {`)
		g.line("%s\n}, \"ab\")", body.exit)
	default:
		body = b.inner(variable{name: name, kind: "int"})
		body.inLoop = true
		g.nest(b, body, "for "+name+" := range model.Tree(2) {")
		g.line("}")
	}
}
