package expr

import (
	"fmt"
	"go/types"
	"slices"

	"lull.example/lull/internal/base/suggest"
)

// A Captured is a variable of a function value.
type Captured struct {
	Name  string
	Value Value
	Err   error
}

// Captured returns the variables that a function value has captured.
func (v Value) Captured() (list []Captured) {
	closure, entry, err := v.code()
	if err != nil {
		return nil
	}
	for _, capture := range v.Image.build.Captures(v.Image.memory.ToSymbols(entry)) {
		found := Captured{Name: capture.Name, Value: v.Image.At(v.Image.TypeOf(capture.Type), closure+capture.Offset), Err: capture.Err}
		if capture.Shared {
			found.Value, found.Err = found.Value.Deref()
		}
		list = append(list, found)
	}
	return list
}

func (v Value) captured(name string) (Value, error) {
	if _, _, err := v.code(); err != nil {
		return Value{}, err
	}
	list := v.Captured()
	if i := slices.IndexFunc(list, func(c Captured) bool { return c.Name == name }); i >= 0 {
		return list[i].Value, list[i].Err
	}
	var names []string
	for _, c := range list {
		names = append(names, c.Name)
	}
	return Value{}, fmt.Errorf("the function value has no variable %s%s", name, suggest.Hint(name, names))
}

// capturedBy checks the selection of a variable from a function value.
func (c *checker) capturedBy(fn *node, name string) (*node, error) {
	n := &node{kind: captured, name: name, text: fn.text + "." + name, in: []*node{fn}}
	return n, c.now(fn, func(v Value) error {
		v, err := v.captured(name)
		n.typ = v.Type
		return err
	})
}

func (im *Image) captured(n *node, fn Value) (Value, error) {
	v, err := fn.captured(n.name)
	if err == nil && !types.Identical(v.Type, n.typ) {
		err = fmt.Errorf("a call has changed the type of %s", n.name)
	}
	return v, err
}
