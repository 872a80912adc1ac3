// Package recorder is compiled into a program's twin. It imports only the standard library.
package recorder

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// A Step is one run of a statement, or the start of a function.
type Step struct {
	Site int
	// Call numbers the function calls, and Depth counts the recorded ones that are under way.
	// The body of a range-over-func loop is in the call around it, at the depth of its iterator.
	Call, Depth int
	// Frames is only there for a site's first few steps. The first is the step's own.
	Frames []Frame `json:",omitempty"`
}

// A Frame is a statement that is under way, and what is in scope before it.
type Frame struct {
	Site   int
	Values []Value
}

// A Value is what a Go expression gives: a number, a boolean or a quoted string.
type Value struct{ Variable, Expr, Text string }

// A Setting is an assignment, to be made just before a step in one of its frames.
type Setting struct {
	Step, Frame int
	// Target is the Expr of a Value, or a variable. Source is a literal, or another variable or its address.
	Target, Source string
}

// Options are passed in the environment, as JSON.
type Options struct {
	Output string // the file for the steps
	Detail int    // how many of a site's steps have frames
	Set    *Setting
}

// OptionsVariable holds the Options.
const OptionsVariable = "TRUTH_OPTIONS"

// A Call is a function that is running.
type Call struct {
	number int
	now    scope
	loops  []scope // a range-over-func loop stays under way while its body runs
}

type scope struct {
	site     int
	names    string
	pointers []any
}

// The program has one goroutine, so nothing guards these.
var (
	options Options
	output  *json.Encoder
	stack   []*Call
	calls   int
	steps   int
	runs    = map[int]int{} // by site
)

// Start begins the record. What runs before it, such as an initialiser, is left out.
func Start() {
	check(json.Unmarshal([]byte(os.Getenv(OptionsVariable)), &options))
	file, err := os.Create(options.Output)
	check(err)
	output = json.NewEncoder(file)
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "recorder:", err)
		os.Exit(1)
	}
}

// Constant lets a constant be recorded as a variable is.
func Constant[T any](value T) *T { return &value }

// Enter is called first in each function.
func Enter() *Call {
	calls++
	stack = append(stack, &Call{number: calls})
	return stack[len(stack)-1]
}

// Leave is deferred first, so that it runs last.
func (c *Call) Leave() {
	stack = slices.DeleteFunc(stack, func(other *Call) bool { return other == c })
}

// Loop is At for a range statement.
func (c *Call) Loop(site int, names string, pointers ...any) {
	c.At(site, names, pointers...)
	c.loops = append(slices.DeleteFunc(c.loops, func(s scope) bool { return s.site == site }), c.now)
}

// At is called before each statement, with the variables that are in scope.
func (c *Call) At(site int, names string, pointers ...any) {
	c.now = scope{site, names, pointers}
	if output == nil {
		return
	}
	if set := options.Set; set != nil && set.Step == steps {
		c.scopes()[set.Frame].assign(set.Target, set.Source)
	}
	steps++
	runs[site]++
	step := Step{Site: site, Call: c.number, Depth: len(stack)}
	if runs[site] <= options.Detail {
		for _, s := range c.scopes() {
			frame := Frame{Site: s.site}
			s.walk(func(v Value, _ reflect.Value) { frame.Values = append(frame.Values, v) })
			step.Frames = append(step.Frames, frame)
		}
	}
	check(output.Encode(step))
}

func (c *Call) scopes() []scope {
	const mostCalls = 5
	list := []scope{c.now}
	for _, call := range slices.Backward(stack[max(len(stack)-mostCalls, 0):]) {
		for _, s := range append([]scope{call.now}, call.loops...) {
			if call != c && s.site == call.now.site && len(list) > 1 && list[len(list)-1].site == s.site || call == c && s.site == c.now.site {
				continue
			}
			list = append(list, s)
		}
	}
	return list
}

func (s scope) variables() map[string]reflect.Value {
	found := map[string]reflect.Value{}
	for i, name := range strings.Fields(s.names) {
		found[name] = reflect.ValueOf(s.pointers[i]).Elem()
	}
	return found
}

func (s scope) assign(target, source string) {
	places := s.variables()
	name, isAddress := strings.CutPrefix(source, "&")
	from, isVariable := places[name]
	s.walk(func(v Value, place reflect.Value) { places[v.Expr] = place })
	to := places[target]
	to = reflect.NewAt(to.Type(), to.Addr().UnsafePointer()).Elem() // which may be an unexported field
	switch {
	case isAddress:
		to.Set(from.Addr())
	case isVariable:
		to.Set(from)
	case strings.HasPrefix(source, "[]"):
		_, elements, _ := strings.Cut(strings.TrimSuffix(source, "}"), "{")
		to.SetZero() // or else the old elements would be overwritten
		check(json.Unmarshal([]byte("["+elements+"]"), to.Addr().Interface()))
	default:
		check(json.Unmarshal([]byte(source), to.Addr().Interface()))
	}
}

func (s scope) walk(visit func(Value, reflect.Value)) {
	variables := s.variables()
	for name := range strings.FieldsSeq(s.names) {
		const mostValues, deepest = 12, 3
		count := 0
		walk(name, variables[name], deepest, func(expr, text string, place reflect.Value) {
			if count++; count <= mostValues {
				visit(Value{name, expr, text}, place)
			}
		})
	}
}

// walk visits the parts of a value that are the same in every run of every build.
func walk(expr string, v reflect.Value, depth int, visit func(expr, text string, place reflect.Value)) {
	const longestString, mostElements = 60, 2
	switch kind, from := v.Kind(), v.Type().PkgPath(); {
	case depth < 0, kind == reflect.Uintptr, strings.HasPrefix(from, "sync"), from == "time", from == "reflect", from == "os", strings.Contains(from, "protobuf/internal"):
	case kind == reflect.Bool:
		visit(expr, strconv.FormatBool(v.Bool()), v)
	case v.CanInt():
		visit(expr, strconv.FormatInt(v.Int(), 10), v)
	case v.CanUint():
		visit(expr, strconv.FormatUint(v.Uint(), 10), v)
	case kind == reflect.String && v.Len() <= longestString:
		visit(expr, strconv.Quote(v.String()), v)
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if name := v.Type().Field(i).Name; name != "_" && name != "sizeCache" && name != "unknownFields" {
				walk(expr+"."+name, v.Field(i), depth-1, visit)
			}
		}
	case kind == reflect.Map, kind == reflect.String:
		visit("len("+expr+")", strconv.Itoa(v.Len()), v)
	case kind == reflect.Slice, kind == reflect.Array:
		if kind == reflect.Slice {
			visit("len("+expr+")", strconv.Itoa(v.Len()), v)
		}
		for i := range min(v.Len(), mostElements) {
			walk(fmt.Sprintf("%s[%d]", expr, i), v.Index(i), depth-1, visit)
		}
	case kind == reflect.Pointer, kind == reflect.Interface, kind == reflect.Func, kind == reflect.Chan:
		visit(expr+" == nil", strconv.FormatBool(v.IsNil()), v)
		switch {
		case v.IsNil():
		case kind == reflect.Pointer && v.Elem().Kind() == reflect.Struct:
			walk(expr, v.Elem(), depth-1, visit)
		case kind == reflect.Pointer:
			walk("(*"+expr+")", v.Elem(), depth-1, visit)
		case kind == reflect.Interface && v.Elem().Type().PkgPath() == "" && v.Elem().Type().Name() != "":
			walk(expr+".("+v.Elem().Type().Name()+")", v.Elem(), depth-1, visit)
		}
	}
}
