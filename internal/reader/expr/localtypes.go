package expr

import (
	"fmt"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

// localType finds a type that is declared in a function. The compiler numbers all
// those of a package in the order of its source, and puts the number after the name.
func (c *checker) localType(d *Declaration) (meaning, error) {
	const leastSought = 500
	symbol := Symbol(c.Package, d.Name)
	own, all := c.localNumbers(d)
	var built []int
	for i := range max(leastSought, slices.Max(append(all, 0))) + 1 {
		if c.Program.build.Type(fmt.Sprint(symbol, "·", i)) != nil {
			built = append(built, i)
		}
	}
	isGeneric := slices.ContainsFunc(c.File.Declarations, func(p Declaration) bool { return p.Kind == token.INTERFACE && p.From < d.From && d.From <= p.To })
	switch {
	case len(all) == 1 && len(built) == 1 && !isGeneric:
		own = built[0]
	case slices.ContainsFunc(built, func(i int) bool { return !slices.Contains(all, i) }): // so the compiler saw other files
		own = 0
	}
	suffix := fmt.Sprint("·", own)
	switch {
	case own == 0:
	case isGeneric: // it also has the call's type arguments, which only a variable can tell
		if typ := c.typeInFrame(func(name string) bool { return strings.HasPrefix(name, symbol+"[") && strings.HasSuffix(name, suffix) }); typ != nil {
			return meaning{typ: typ}, nil
		}
		return meaning{}, fmt.Errorf("%s is declared in generic code, and no variable here has it, so which of its instances is meant is not known", d.Name)
	case slices.Contains(built, own):
		return meaning{typ: c.Program.Lookup(symbol + suffix)}, nil
	default:
		if outer, _ := c.Program.declaration(c.Package, d.Name); outer == nil && len(all) == 1 {
			return c.undescribedType(c.Package, d.Name)
		}
		return meaning{}, fmt.Errorf("the type %s is %w", d.Name, errUndescribed)
	}
	if len(all) == 0 && len(built) == 1 && !isGeneric { // as in a build by an older release
		if typ := c.typeInFrame(func(name string) bool { return name == fmt.Sprint(symbol, "·", built[0]) }); typ != nil {
			return meaning{typ: typ}, nil
		}
	}
	return meaning{}, fmt.Errorf("the build does not say which of the types named %s in functions is this one's", d.Name)
}

// localNumbers returns the number of a type of this file, or zero, and those of all in the package that have its name.
func (c *checker) localNumbers(d *Declaration) (own int, all []int) {
	number, alike := 0, 0
	for _, file := range c.Program.build.Source(c.Package) {
		if len(file.LocalTypes) > 0 && slices.Equal(file.LocalTypes, c.File.LocalTypes) && slices.Equal(file.Imports, c.File.Imports) {
			own, alike = number+d.Iota+1, alike+1
		}
		for _, name := range file.LocalTypes {
			if number++; name == d.Name {
				all = append(all, number)
			}
		}
	}
	if alike != 1 {
		own = 0
	}
	return own, all
}

// typeInFrame finds a defined type that a variable has, or points to, or has elements of.
func (c *checker) typeInFrame(isWanted func(name string) bool) types.Type {
	if c.Frame == nil {
		return nil
	}
	var found types.Type
	for _, name := range c.Frame.Names() {
		v := c.Frame.Variable(name)
		if v == nil {
			continue
		}
		typ := v.Type
		for container, ok := typ.(interface{ Elem() types.Type }); ok; container, ok = typ.(interface{ Elem() types.Type }) {
			typ = container.Elem()
		}
		if typ == nil || IsShape(typ) || !isWanted(linkName(typ)) {
			continue
		}
		if found != nil && found != typ {
			return nil
		}
		found = typ
	}
	return found
}
