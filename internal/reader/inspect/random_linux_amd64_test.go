package inspect

import (
	"fmt"
	"go/types"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// A grammar writes expressions over testdata/world. It has templates for each type, in
// which ‹T› stands for an expression of type T. Some results do not compile.
type grammar struct {
	*rand.Rand
	leaves, rules map[string][]string
	types         []string
}

var placeholder = regexp.MustCompile(`‹[^›]*›`)

func newGrammar(seed uint64, scope *types.Scope) *grammar {
	g := &grammar{Rand: rand.New(rand.NewPCG(seed, 1)), leaves: map[string][]string{}, rules: map[string][]string{}}
	seen := map[string]types.Type{}
	for ; scope != types.Universe; scope = scope.Parent() {
		for _, name := range scope.Names() {
			object := scope.Lookup(name)
			if !isA[*types.Var](object) && !isA[*types.Const](object) || slices.Contains([]string{"cases", "kept", "cancels", "faults", "timer"}, name) {
				continue
			}
			if structure, ok := object.Type().Underlying().(*types.Struct); ok && strings.HasPrefix(name, "by") {
				m := structure.Field(0).Type().(*types.Map)
				g.leaf(g.explore(m.Elem(), seen), name+".m["+name+".keys[‹#4000›]]", name+".m["+name+".keys[‹#20›]]")
				g.leaf(g.explore(m.Key(), seen), name+".keys[‹#20›]")
				g.rule(spelled(m.Elem()), name+".m[‹"+spelled(m.Key())+"›]")
				g.leaf("int", "len("+name+".m)")
				continue
			}
			g.leaf(g.explore(types.Default(object.Type()), seen), name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(seen)) {
		g.operators(name, seen[name])
	}
	g.library()
	g.types = slices.Sorted(maps.Keys(g.leaves))
	return g
}

func isA[T any](v any) bool {
	_, ok := v.(T)
	return ok
}

func spelled(typ types.Type) string {
	name := types.TypeString(types.Unalias(typ), func(p *types.Package) string { return strings.TrimPrefix(p.Name(), "main") })
	return strings.NewReplacer("byte", "uint8", "rune", "int32").Replace(name)
}

func (g *grammar) rule(typ string, templates ...string) {
	g.rules[typ] = append(g.rules[typ], templates...)
}

// leaf adds templates whose holes lead to no operators.
func (g *grammar) leaf(typ string, templates ...string) {
	g.leaves[typ] = append(g.leaves[typ], templates...)
}

// explore adds the ways to take a type apart.
func (g *grammar) explore(typ types.Type, seen map[string]types.Type) string {
	name := spelled(typ)
	if seen[name] != nil {
		return name
	}
	seen[name] = typ
	x := "‹" + name + "›"
	part := func(typ types.Type, template string) {
		inner := g.explore(typ, seen)
		if g.rule(inner, template); len(g.leaves[inner]) < 3 && len(g.leaves[name]) == 0 {
			g.leaf(inner, strings.Replace(template, x, "‹!"+name+"›", 1))
		}
	}
	switch under := typ.Underlying().(type) {
	case *types.Pointer:
		if !strings.Contains(name, "Record") && !strings.Contains(name, "audit") { // which have a lock, or would be copied
			part(under.Elem(), "(*"+x+")")
		}
		g.exploreParts(under.Elem(), x, part)
		if array, ok := under.Elem().(*types.Array); ok {
			g.rule(spelled(types.NewSlice(array.Elem())), x+"[‹index›:]")
		}
	case *types.Slice:
		part(under.Elem(), x+"[‹#3›]")
		g.rule(spelled(under.Elem()), x+"[‹index›]", x+"[‹#8›]", x+"[‹#20›%len("+x+")]")
		g.rule(name, x+"[‹index›:]", x+"[:‹index›]", x+"[‹#2›:‹index›:‹index›]")
		g.rule("int", "len("+x+")", "cap("+x+")")
	case *types.Map:
		g.rule(g.explore(under.Elem(), seen), x+"[‹"+g.explore(under.Key(), seen)+"›]")
		g.rule("int", "len("+x+")")
	case *types.Chan:
		g.rule("int", "len("+x+")", "cap("+x+")")
	default:
		g.exploreParts(typ, x, part)
	}
	return name
}

func (g *grammar) exploreParts(typ types.Type, x string, part func(types.Type, string)) {
	switch under := typ.Underlying().(type) {
	case *types.Array:
		part(under.Elem(), fmt.Sprintf("%s[‹#%d›]", x, under.Len()))
		g.rule(spelled(under.Elem()), x+"[‹index›]")
	case *types.Struct:
		for field := range under.Fields() {
			if field.Name() != "_" && field.Name() != "count" {
				part(field.Type(), x+"."+field.Name())
			}
		}
	}
}

func (g *grammar) operators(name string, typ types.Type) {
	x := "‹" + name + "›"
	binary := func(result string, operators ...string) {
		for _, operator := range operators {
			g.rule(result, "("+x+" "+operator+" "+x+")")
		}
	}
	basic, _ := typ.Underlying().(*types.Basic)
	has := func(info types.BasicInfo) bool { return basic != nil && basic.Info()&info != 0 }
	if types.Comparable(typ) {
		binary("bool", "==", "!=")
		g.rule("bool", "(‹any› == "+x+")")
	}
	if basic == nil && !isA[*types.Struct](typ.Underlying()) && !isA[*types.Array](typ.Underlying()) {
		g.rule("bool", "("+x+" == nil)", "(nil != "+x+")")
	}
	if g.rule(name, "‹any›.("+name+")"); basic != nil {
		g.rule("any", "any("+x+")")
	}
	if has(types.IsOrdered) {
		binary("bool", "<", "<=", ">", ">=")
		g.rule(name, "min("+x+", "+x+")", "max("+x+", "+x+", "+x+")")
	}
	if has(types.IsNumeric) {
		binary(name, "+", "-", "*", "/")
		g.rule(name, "(-"+x+")", "(+"+x+")", "("+x+" * ‹number›)", "(‹number› - "+x+")", "("+x+" / ‹number›)")
		g.rule("bool", "("+x+" == ‹number›)")
	}
	if has(types.IsInteger) {
		binary(name, "%", "&", "|", "^", "&^")
		g.rule(name, "(^"+x+")", "("+x+" << ‹shift›)", "("+x+" >> ‹shift›)", "("+x+" + 1<<‹shift›)")
		g.rule("shift", x, "("+x+" & 7)")
		g.rule("index", "("+x+" & 3)")
	}
	if has(types.IsInteger | types.IsFloat) {
		g.rule("real", x)
		g.rule(name, name+"(‹real›)", name+"(‹real›)", name+"(‹number›)")
		g.rule("bool", "("+x+" > ‹number›)", "("+x+" <= ‹number›)")
	}
}

func (g *grammar) library() {
	g.leaf("number", "0", "1", "2", "3", "-1", "7", "100", "200", "255", "0x7fff", "19.99", "0.1", "2.0", "1e3", "'a'", "untyped", "threshold", "(huge >> 68)", "(7 / 2)", "(7 / 2.0)")
	g.leaf("index", "‹#4›")
	g.leaf("shift", "‹#9›", "‹#70›")
	g.leaf("real", "n")
	g.leaf("string", `"b"`, `"sku"`, `"long "`, "`\\`")
	g.leaf("any", "boxes[‹#20›]", "boxes[‹#20›]", "boxes[‹#20›]")
	g.leaf("error", "errs[‹#13›]", "errs[‹#13›]", "errs[‹#13›]", "io.EOF", "context.Canceled")
	g.leaf("time.Duration", "time.Second")
	g.leaf("float64", "math.Pi", "float64s[‹#8›]")
	g.leaf("Pair", "boxes[4].(Pair)")
	g.leaf("int", "cap(timer.C)", "boxes[13].(Box[int]).Value", "boxes[18].(struct{ N int }).N", "errs[2].(*Fault).Code", "boxes[6].([]int)[0]")
	g.rule("bool", slices.Repeat([]string{"(‹bool› && ‹bool›)", "(‹bool› || ‹bool›)", "!‹bool›"}, 25)...)
	g.rule("bool", slices.Repeat([]string{
		"strings.HasPrefix(‹string›, ‹string›)", "strings.HasSuffix(‹string›, ‹string›)", "strings.Contains(‹string›, ‹string›)", "strings.EqualFold(‹string›, ‹string›)",
		"errors.Is(‹error›, ‹error›)", "(‹error› == ‹error›)", "(‹any› == ‹any›)", "(‹error› == ‹*Fault›)", "‹*Record›.Heavy()", "math.IsNaN(‹float64›)", "bool(‹Flag›)",
		"(‹fmt.Stringer› == ‹Level›)", "(‹any› == 1)", `(‹any› == "sku-1")`, "(‹any› == 2.5)",
	}, 4)...)
	g.rule("string", "(‹string› + ‹string›)", "‹string›[‹index›:]", "‹string›[‹#2›:‹index›]", "string(‹[]uint8›)", "string(‹int32›)", "string(‹Name›)", "string(‹[]int32›)",
		"string([]byte(‹string›))", "‹*Record›.GetName()", "boxed.Get()", "strings.ToLower(‹string›)", "strings.TrimSpace(‹string›)", "‹any›.([2]string)[1]")
	g.rule("uint8", "‹string›[‹index›]", "[]byte(‹string›)[‹#3›]")
	g.rule("int32", "[]rune(‹string›)[‹#3›]")
	g.rule("int", "len(‹string›)", "len([]rune(‹string›))", "‹Pair›.Size()", "‹*Record›.Size()", "‹*Record›.A", "[]int{1, 3: ‹int›}[‹index›]", "[2]int(‹[]int›)[1]")
	g.rule("int64", "‹*Record›.count.Load()", "‹time.Duration›.Milliseconds()")
	g.rule("Name", "‹*Record›.author", "Name(‹string›)")
	g.rule("Level", "‹*Record›.Level", "‹fmt.Stringer›.(Level)")
	g.rule("Flag", "Flag(‹bool›)", "(‹Flag› && ‹int› > 1)")
	g.rule("*Record", "‹*Record›.GetNext()", "‹any›.(Single).P")
	g.rule("*Pair", "(&‹*Record›.Pair)", "(&‹[]Pair›[‹index›])")
	g.leaf("*Pair", "(&w.Pair)")
	g.rule("bool", "(‹*Pair› == ‹*Pair›)")
	g.rule("Pair", "Pair{‹int›, ‹string›}", "Pair{B: ‹string›}", "(*‹*Pair›)")
	g.rule("Packed", "Packed{X: ‹int16›, Y: -1, Z: 5}")
	g.rule("[3]uint8", "[...]uint8{‹uint8›, 0, 7}")
	g.rule("error", "‹context.Context›.Err()", "‹any›.(error)", "error(Cause{‹string›})")
	g.rule("any", "any(‹error›)", "any(‹Pair›)", "any(‹*Record›)")
	g.rule("fmt.Stringer", "‹any›.(fmt.Stringer)")
	g.rule("float64", "real(‹complex128›)", "imag(‹complex128›)", "math.Abs(‹float64›)", "‹time.Duration›.Seconds()")
	g.rule("float32", "imag(‹complex64›)")
	g.rule("complex128", "complex(‹float64›, ‹float64›)", "complex128(‹complex64›)")
	g.rule("complex64", "complex64(‹complex128›)")
}

// expression writes one of a type. In a hole, #N is a number below N, and !T a leaf.
func (g *grammar) expression(typ string, depth int) string {
	var limit int
	if _, err := fmt.Sscanf(typ, "#%d", &limit); err == nil {
		return fmt.Sprint(g.IntN(limit))
	}
	typ, isLeaf := strings.CutPrefix(typ, "!")
	choices := g.rules[typ]
	if len(choices) == 0 || len(g.leaves[typ]) > 0 && (isLeaf || depth <= 0 || g.IntN(4) == 0) {
		choices = g.leaves[typ]
	}
	if len(choices) == 0 || depth < -8 {
		return "none"
	}
	template := choices[g.IntN(len(choices))]
	if strings.Contains(template, "›.(") || strings.Contains(template, "‹#8›]") && len(template) > 20 { // which mostly panic
		template = choices[g.IntN(len(choices))]
	}
	return placeholder.ReplaceAllStringFunc(template, func(hole string) string {
		return g.expression(strings.Trim(hole, "‹›"), depth-1)
	})
}

func (g *grammar) random() string {
	common := []string{"bool", "bool", "bool", "bool", "int", "string", "float64", "uint8", g.types[g.IntN(len(g.types))]}
	if g.IntN(3) == 0 {
		common = g.types
	}
	return g.expression(common[g.IntN(len(common))], 1+g.IntN(4))
}

// mistyped writes an expression in which one part has a type that is picked at random. Go refuses most of them.
func (g *grammar) mistyped() string {
	pick := func() string {
		list := [][]string{g.types, g.types, {"error", "any", "fmt.Stringer", "context.Context"}}[g.IntN(3)]
		return list[g.IntN(len(list))]
	}
	rules := g.rules[[]string{"bool", pick(), pick()}[g.IntN(3)]]
	if len(rules) == 0 {
		return "none"
	}
	template := rules[g.IntN(len(rules))]
	wrong := g.IntN(max(len(placeholder.FindAllString(template, -1)), 1))
	return placeholder.ReplaceAllStringFunc(template, func(hole string) string {
		if wrong--; wrong == -1 {
			return g.expression(pick(), 0)
		}
		return g.expression(strings.Trim(hole, "‹›"), 0)
	})
}
