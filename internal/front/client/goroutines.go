package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"lull.example/lull/internal/api"
)

// A GoroutineFilter keeps the goroutines that pass all of its tests.
type GoroutineFilter []func(api.GoroutineStack) bool

// Flags defines --with and --without, whose values are Delve's: a field, and for most a text.
func (f *GoroutineFilter) Flags(flags *pflag.FlagSet) {
	const fields = "'userloc TEXT', 'curloc TEXT', 'anyloc TEXT', 'state TEXT' or running"
	add := func(want bool) func(string) error {
		return func(value string) error {
			field, text, _ := strings.Cut(strings.TrimSpace(value), " ")
			test := goroutineTest(field, strings.TrimSpace(text))
			if test == nil {
				return errors.New("a filter is " + fields)
			}
			*f = append(*f, func(stack api.GoroutineStack) bool { return test(stack) == want })
			return nil
		}
	}
	flags.Func("with", "list only those that pass this `filter`: "+fields, add(true))
	flags.Func("without", "leave out those that pass this `filter`", add(false))
}

// TakesText reports whether a filter's field has a text after it.
func TakesText(field string) bool { return field != "running" && field != "user" }

func goroutineTest(field, text string) func(api.GoroutineStack) bool {
	if TakesText(field) == (text == "") {
		return nil
	}
	has := func(f api.Frame) bool {
		return strings.Contains(fmt.Sprintf("%s:%d in %s", f.File, f.Line, f.Function), text)
	}
	first := func(counts func(api.Frame) bool) func(api.GoroutineStack) bool {
		return func(s api.GoroutineStack) bool {
			i := slices.IndexFunc(s.Frames, counts)
			return i >= 0 && has(s.Frames[i])
		}
	}
	return map[string]func(api.GoroutineStack) bool{
		"curloc":  first(func(api.Frame) bool { return true }),
		"userloc": first(func(f api.Frame) bool { return !f.IsInRuntime() }),
		"anyloc":  func(s api.GoroutineStack) bool { return slices.ContainsFunc(s.Frames, has) },
		"state":   func(s api.GoroutineStack) bool { return strings.Contains(s.State, text) },
		"running": func(s api.GoroutineStack) bool { return s.State == "running" },
		"user":    func(api.GoroutineStack) bool { return true }, // the runtime's own are never listed
	}[field]
}

// Apply returns what the filter keeps of a list.
func (f GoroutineFilter) Apply(list api.GoroutineList) api.GoroutineList {
	for _, passes := range f {
		list.Stacks = slices.DeleteFunc(list.Stacks, func(stack api.GoroutineStack) bool { return !passes(stack) })
	}
	return list
}
