package truth

import (
	"fmt"
	"slices"
	"strings"
)

// A kind is a type, with templates for it. In them, $ is a variable of the type.
type kind struct {
	spelling string
	// values[0] needs no variable but an int.
	values  []string
	uses    []string
	changes []string
}

var kinds = map[string]kind{
	"int": {
		"int",
		[]string{
			"model.Number(‹#›)", "model.Number(‹int›)", "‹int›*3 + ‹int›", "‹int›", "‹#›", "‹item›.Count + 1", "model.Inlined(‹int›)", "len(‹string›)",
			"model.Larger(‹int›, ‹int›)", "int(‹message›.GetSeconds())", "model.Pick(‹bool›, ‹int›, ‹int›)", "‹order›.Weight",
		},
		[]string{"model.UseInt($)", "model.UseInt($ + ‹int›)"},
		[]string{"$++", "$ -= ‹int›", "$ += ‹#›"},
	},
	"bool": {"bool", []string{"(‹int›%2 == 0)", "false", "true", "!‹bool›", "‹item›.Flag"}, []string{"model.UseBool($)"}, []string{"$ = !$"}},
	"string": {
		"string",
		[]string{"model.Word(‹int›)", `"constant"`, `‹string› + "x"`, "‹string›", "‹parcel›.ID", "model.Pick(‹bool›, ‹string›, ‹string›)"},
		[]string{"model.UseString($)"},
		[]string{"$ = $[:len($)/2]", `$ = "/" + $`},
	},
	"item": {
		"model.Item",
		[]string{"model.MakeItem(‹int›)", "model.Item{Flag: ‹int› > 5, Count: ‹int› + 7}", "‹item›", "*‹pointer›"},
		[]string{"model.UseInt($.Count)", "model.UseBool($.Flag)"},
		[]string{"$.Count = ‹int›", "$.Flag = ‹bool›", "$.Add(‹int›)"},
	},
	"parcel": {
		"model.Parcel",
		[]string{"model.MakeParcel(‹int›)", "model.Parcel{ID: ‹string›, City: ‹string›}", "‹parcel›"},
		[]string{"model.UseString($.ID)", "model.UseString($.City)"},
		[]string{"$.City = ‹string›"},
	},
	"order": {
		"model.Order",
		[]string{"(model.Order{Name: model.Word(‹int›)})", "model.Order{Base: model.Base{Weight: ‹int›}, Item: ‹item›}", "‹order›"},
		[]string{"model.UseString($.Name)", "model.UseInt($.Weight + $.Sizes[1])"},
		[]string{"$.Weight = ‹int›", "$.Sizes[1] = ‹int›", "$.Area(‹int›)", "$.Item.Add(‹int›)"},
	},
	"pointer": {"*model.Item", []string{"(&model.Item{Count: ‹int›})", "‹pointer›"}, []string{"model.UseInt($.Count)"}, []string{"$.Count = ‹int›", "$.Add(‹int›)"}},
	"slice": {
		"[]int",
		[]string{"([]int{‹int›, 4})", "slices.Repeat([]int{‹int›}, model.Turns)", "slices.Clone(‹slice›)"},
		[]string{"model.UseInt(len($))", "model.UseInt($[0])"},
		[]string{"$ = append($[:1:1], ‹int›)", "$[0] = ‹int›"},
	},
	"shape": {
		"model.Shape",
		[]string{"model.MakeShape(‹int›)", "model.Shape(model.Square{Side: ‹int›})", "model.Shape(&model.Base{Weight: ‹int›})", "‹shape›"},
		[]string{"model.UseInt($.Area(‹int›))"},
		[]string{"$ = model.Framed{Shape: $}"},
	},
	"message": {
		"*durationpb.Duration",
		[]string{"model.MakeMessage(‹int›)", "&durationpb.Duration{Seconds: int64(‹int›)}"},
		[]string{"model.UseInt(int($.GetSeconds()))"},
		[]string{"$.Seconds++"},
	},
	"box": {"model.Box[string]", []string{"(model.Box[string]{Value: model.Word(‹int›)})"}, []string{"model.UseString($.Value)"}, []string{"$.Swap(‹string›)"}},
	"any": {"any", []string{"any(‹int›)", "any(‹string›)"}, []string{"model.UseString(fmt.Sprint($))"}, []string{"$ = ‹bool›"}},
	"sack": {
		"model.Sack",
		[]string{"model.MakeSack(‹int›)", "model.Sack{Grams: ‹#›, Label: ‹string›, Cents: model.Number(‹int›)}", "‹sack›"},
		[]string{"model.UseInt($.Grams + $.Cents)", "model.UseString($.Label)", "model.BackOff(0)\nmodel.BackOff($.Cents)"},
		[]string{"$.Grams += ‹#›", "$.Fragile = ‹bool›"},
	},
	"load": {
		"*model.Load",
		[]string{"(&model.Load{Holder: ‹pointer›, Status: ‹string›, Route: model.Route{Depot: ‹string›}})", "‹load›"},
		[]string{"model.UseString($.Status)", "model.UseString($.Route.Depot)"},
		[]string{
			"$.Holder = nil\n$.Status = \"sent\"\n$.Route = model.Route{}", "$.Route = ‹load›.Route\n$.Closed = ‹bool›",
			"$.Closed = true\n$.Route.Stops[1] = ‹int›\n$.Status = ‹string›",
		},
	},
	"fee": {
		"int",
		[]string{"model.WithFee(‹int›)", "model.WithFee(‹fee›)", "‹fee› + 2"},
		[]string{"model.UseInt($)"},
		[]string{"$ = model.WithFee($)\n$ += 2", "$ = model.WithFee($)\n$ = model.WithFee($)"},
	},
	"context": {
		"context.Context",
		[]string{"context.Background()"},
		[]string{"model.UseBool($.Err() == nil)"},
		[]string{"$, _ = model.Start($, ‹int›)"},
	},
}

var commonKinds = strings.Fields("int int int int bool string string item item parcel order pointer slice shape message box any")

func (g *generator) statements(b *block, count int) {
	for range count {
		switch {
		case g.idioms && b.depth > 0 && g.IntN(6) == 0:
			g.idiom(b)
		case b.depth > 0 && g.IntN(4) == 0:
			g.compound(b)
		default:
			g.simple(b)
		}
	}
}

// declare sometimes hides a variable of an outer block.
func (g *generator) declare(b *block, kind, value string) {
	name := g.newName()
	if outer := b.variables[g.IntN(len(b.variables))].name; g.IntN(6) == 0 && outer[0] == 'v' &&
		!slices.ContainsFunc(b.variables[b.declared:], func(v variable) bool { return v.name == outer }) {
		name = outer
	}
	g.write(b, name+" := "+value+"\n_ = "+name)
	b.variables = append(b.variables, variable{name: name, kind: kind})
}

func (g *generator) simple(b *block) {
	name := g.pick(g.common...)
	k, targets := kinds[name], b.named(name, true)
	on := func(templates ...string) {
		g.write(b, strings.ReplaceAll(g.pick(templates...), "$", g.pick(targets...)))
	}
	switch choice := g.IntN(13); {
	case choice < 2 && g.calls > 0 && len(g.callees) > 0:
		g.calls--
		g.declare(b, "int", g.pick(g.callees...))
	case choice < 3 || len(targets) == 0:
		g.declare(b, name, g.pick(k.values...))
	case choice < 5:
		on("$ = " + g.pick(k.values...))
	case choice < 7:
		on(k.changes...)
	case choice == 7 && len(targets) > 1:
		g.line("%[1]s, %[2]s = %[2]s, %[1]s", targets[0], targets[len(targets)-1])
	case choice == 8 && name == "item":
		g.declare(b, "pointer", "&"+g.pick(targets...))
	case choice == 8 && name == "int":
		word := g.newName()
		g.write(b, "var "+word+" string")
		on("$, " + word + " = model.Pair(‹int›)\n_ = " + word)
		b.variables = append(b.variables, variable{name: word, kind: "string"})
	default:
		on(k.uses...)
	}
}

// nest writes a statement's first line, and then its block.
func (g *generator) nest(outer, inner *block, first string) {
	g.write(outer, first)
	for _, v := range inner.variables[inner.declared:] {
		g.line("_ = %s", v.name)
	}
	g.statements(inner, 1+g.IntN(4))
}

func (g *generator) compound(b *block) {
	name := g.newName()
	if g.detours && g.IntN(5) < 2 {
		g.detour(b, name)
		return
	}
	switch g.IntN(11) {
	case 0:
		g.nest(b, b.inner(), "if ‹bool› {")
	case 1:
		g.nest(b, b.inner(variable{name: name, kind: "int"}), fmt.Sprintf("if %s := model.Number(‹int›); model.Number(%[1]s)%%2 == 0 {", name))
		g.nest(b, b.inner(variable{name: name, kind: "int"}), g.pick("} else {", "} else if ‹int›%3 != 0 {"))
	case 2:
		g.nest(b, b.inner(), "switch ‹int› & 1 {\ncase 0:")
		g.nest(b, b.inner(), "default:")
	case 3:
		g.nest(b, b.inner(variable{name: name, kind: "int"}), "switch "+name+" := ‹any›.(type) {\ncase int:")
		g.nest(b, b.inner(variable{name: name, kind: "string"}), "case string:")
	case 4:
		g.write(b, "if ‹int›%5 == 0 {\n"+g.jump(b))
	case 5, 6, 7:
		g.loop(b, name)
	default:
		g.literal(b, name)
		return
	}
	g.line("}")
}

func (g *generator) jump(b *block) string {
	if b.inLoop {
		return g.pick("break", "continue", b.exit)
	}
	return b.exit
}

func (g *generator) loop(b *block, name string) {
	loops := []struct{ header, kind string }{
		{"$ := 0; $ < model.Turns; $++", "int"},
		{"$ := 2; $ > model.Turns-3; $--", "int"},
		{"$ := range model.Turns", "int"},
		{"_, $ := range ‹slice›", "int"},
		{"_, $ := range []model.Parcel{‹parcel›, ‹parcel›}", "parcel"},
		{"$ := range model.Count(model.Turns)", "int"},
		{"$ := range slices.Values(‹slice›)", "int"},
		{"_, $ := range model.Words(‹int›)", "string"},
		{`$ := range strings.SplitSeq("br,"+‹string›, ",")`, "string"},
	}
	loop := loops[g.IntN(len(loops))]
	body := b.inner(variable{name, loop.kind, strings.Contains(loop.header, ";")})
	body.inLoop = true
	g.nest(b, body, "for "+strings.ReplaceAll(loop.header, "$", name)+" {")
	if g.IntN(3) == 0 {
		g.write(body, "if ‹int›%3 == 0 {\n"+g.jump(body)+"\n}")
	}
}

func (g *generator) literal(b *block, name string) {
	body := b.inner()
	body.inLoop, body.exit = false, "return"
	switch form := g.IntN(7); form {
	case 0, 1:
		g.nest(b, body, "defer func() {")
		g.line("}()")
	case 2:
		g.nest(b, body, "model.Run(func() {")
		g.line("})")
	case 3:
		g.nest(b, body, name+" := func() {")
		g.line("}\n%s()", name)
		if g.statements(b, g.IntN(3)); g.IntN(2) == 0 {
			g.line("%s()", name)
		}
	default:
		parameter := g.newName()
		body.variables, body.exit = append(body.variables, variable{name: parameter, kind: "int"}), "return ‹int›"
		if form == 4 {
			g.nest(b, body, fmt.Sprintf("%s := model.Fold([]int{3, 5}, ‹#›, func(%s, _ int) int {", name, parameter))
			g.write(body, body.exit+"\n})")
		} else {
			g.nest(b, body, fmt.Sprintf("%s := model.Call(func(%s int) int {", name, parameter))
			g.write(body, body.exit+"\n}, ‹#›)")
		}
		g.line("_ = %s", name)
		b.variables = append(b.variables, variable{name: name, kind: "int"})
	}
}
