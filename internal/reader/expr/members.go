package expr

import (
	"fmt"
	"go/token"
	"go/types"
	"slices"
	"strings"

	"lull.example/lull/internal/base/goruntime"
)

// A definition is a defined type's name, in its parts.
type definition struct {
	path, name string
	arguments  string // in brackets, if it is generic
	isLocal    bool
}

// definitionOf reports false for a type with no name, or no package.
func definitionOf(typ types.Type) (d definition, ok bool) {
	named, ok := typ.(*types.Named)
	if !ok {
		return d, false
	}
	whole := named.Obj().Name()
	base, _, _ := strings.Cut(whole, "[")
	dot := strings.LastIndex(base, ".")
	if dot < 0 || strings.ContainsAny(base, " (") {
		return d, false
	}
	return definition{Unescape(base[:dot]), base[dot+1:], whole[len(base):], strings.Contains(whole[strings.LastIndex(whole, "]")+1:], "·")}, true
}

// A member is a field or a method that a selector may mean.
type member struct {
	// path has the numbers of the fields that lead to it. A field's own is the last.
	path    []int
	isField bool
	// holder is the struct that has the field, the type that declares the method, or an interface.
	holder types.Type
	method method
}

// A selection is the outcome of a search for a name among a type's fields and methods.
type selection struct {
	found *member
	// unsure has the members that may exist too, and would come first: methods of which the build says nothing.
	unsure []member
}

// selectMember searches as Go does, where unexported names of different packages are different. If
// the scope's package has no such member, it takes another package's.
func (c *checker) selectMember(x *node, name string) (s selection, _ error) {
	var foreign []member
	level, seen := []member{{holder: x.typ}}, map[types.Type]bool{}
	for visited := 0; len(level) > 0; {
		var here, next, unsure []member
		for i := range level {
			if pointer, ok := level[i].holder.(*types.Pointer); ok {
				level[i].holder = pointer.Elem()
			}
		}
		level = slices.DeleteFunc(level, func(m member) bool { return seen[m.holder] })
		for _, at := range level {
			if visited, seen[at.holder] = visited+1, true; visited > maxWork {
				return s, errTooDeep
			}
			found, embedded, isSure := c.membersOf(at, name)
			if here, next = append(here, found...), append(next, embedded...); !isSure {
				unsure = append(unsure, at)
			}
		}
		if len(here) == 1 && len(foreign)+len(next) == 0 { // so whose it is does not matter
			return selection{&here[0], s.unsure}, nil
		}
		if own := c.ownMembers(here, name); len(own) > 0 {
			return s.choose(x, name, own)
		}
		if len(foreign) == 0 {
			foreign = here
		}
		if len(foreign) == 0 {
			s.unsure = append(s.unsure, unsure...)
		} else { // only a method of the scope's own package could come before these
			s.unsure = append(s.unsure, slices.DeleteFunc(unsure, func(m member) bool {
				d, _ := definitionOf(m.holder)
				return d.path != c.Package
			})...)
		}
		level = next
	}
	return s.choose(x, name, foreign)
}

func (s selection) choose(x *node, name string, list []member) (selection, error) {
	if len(list) > 1 {
		return s, fmt.Errorf("%s.%s is ambiguous: name the embedded field too", x.text, name)
	}
	if len(list) > 0 {
		s.found = &list[0]
	}
	return s, nil
}

// membersOf returns those of one type that have a name, and the types that it embeds.
func (c *checker) membersOf(at member, name string) (found, embedded []member, isSure bool) {
	switch under := at.holder.Underlying().(type) {
	case *types.Interface:
		list, known := c.runtimeTypes().methodsOf(at.holder)
		for _, m := range list {
			if m.name == name {
				found = append(found, member{path: at.path, holder: at.holder, method: m})
			}
		}
		return found, nil, known || !HasMethods(at.holder)
	case *types.Struct:
		for i := range under.NumFields() {
			field, path := under.Field(i), append(slices.Clip(at.path), i)
			if field.Name() == name && name != "_" {
				found = append(found, member{path: path, isField: true, holder: at.holder})
			}
			if field.Embedded() {
				embedded = append(embedded, member{path: path, holder: field.Type()})
			}
		}
	}
	if len(found) > 0 {
		return found, embedded, true
	}
	declares, isSure := c.declaresMethod(at.holder, name, len(embedded) > 0)
	if d, _ := definitionOf(at.holder); declares {
		found = append(found, member{path: at.path, holder: at.holder, method: method{methodName: methodName{name, d.path}}})
	}
	return found, embedded, isSure
}

// declaresMethod reports whether a type has a method of its own, and whether the build says.
func (c *checker) declaresMethod(typ types.Type, name string, embeds bool) (declares, isSure bool) {
	d, ok := definitionOf(typ)
	if !ok || d.isLocal {
		return false, true
	}
	isNamed := func(m method) bool { return m.name == name && (m.pkg == "" || m.pkg == d.path) }
	all, isListed := c.runtimeTypes().methodsOf(types.NewPointer(typ))
	if !isListed {
		all, _ = c.runtimeTypes().methodsOf(typ)
	}
	switch listed := slices.ContainsFunc(all, isNamed); {
	case isListed && !listed:
		return false, true
	case listed && !embeds: // the list has promoted methods too
		return true, true
	}
	if fn, _ := c.Program.methodFunction(d, name); fn != nil {
		return true, true
	}
	if d.arguments != "" && len(c.Program.build.Shaped(Symbol(d.path, d.name+"."+name)))+len(c.Program.build.Shaped(Symbol(d.path, "(*"+d.name+")."+name))) > 0 {
		return true, true
	}
	stated, _ := c.Program.methodDeclaration(d, name)
	itself, _ := c.Program.declaration(d.path, d.name)
	return stated != nil, stated != nil || itself != nil
}

// methodFunction returns the DWARF of a method that a type declares, or nil, and whether its receiver is a pointer.
func (p *Program) methodFunction(d definition, name string) (_ *Function, byPointer bool) {
	if fn := p.build.Function(Symbol(d.path, "(*"+d.name+d.arguments+")."+name)); fn != nil {
		return fn, true
	}
	return p.build.Function(Symbol(d.path, d.name+d.arguments+"."+name)), false
}

// methodDeclaration finds the source of a method that a type declares, or the model that stands for it.
func (p *Program) methodDeclaration(d definition, name string) (*Declaration, *Scope) {
	if stated, ok := libraryGetters[d.path+"."+d.name+"."+name]; ok {
		return &stated, &Scope{Program: p, Package: d.path}
	}
	return p.declaration(d.path, d.name+"."+name)
}

// ownMembers returns those that the scope's package can name.
func (c *checker) ownMembers(list []member, name string) (own []member) {
	if token.IsExported(name) {
		return list
	}
	for _, m := range list {
		pkg := m.method.pkg
		if m.isField {
			pkg = c.packageOfFields(m.holder, 0)
		}
		if pkg == c.Package {
			own = append(own, m)
		}
	}
	return own
}

// packageOfFields returns the package in which a struct's fields are written. That is
// not the type's own after type T other.U, which only its runtime type or its source can tell.
func (c *checker) packageOfFields(typ types.Type, depth int) string {
	r := reading{im: c.runtimeTypes()}
	if descriptor := r.im.existingType(typ); descriptor != 0 {
		if path := r.name(r.word(descriptor + goruntime.TypeSize)); r.err == nil {
			return path
		}
	}
	d, isDefined := definitionOf(typ)
	if !isDefined { // the linker's name for a literal has the package of each such field
		if found := fieldPrefix().FindStringSubmatch(c.Program.linkerName(typ)); found != nil {
			return Unescape(found[2])
		}
		return c.Package
	}
	if stated, scope := c.Program.declaration(d.path, d.name); stated != nil && stated.Type != "" && !d.isLocal && depth < maxNesting {
		if from, err := c.within(scope, nil).parsedType(stated.Type); err == nil {
			return c.packageOfFields(from, depth+1)
		}
		if qualifier, _, isForeign := strings.Cut(stated.Type, "."); isForeign {
			return c.within(scope, nil).importNamed(qualifier)
		}
	}
	return d.path
}

// follow selects the fields that lead to a member.
func (m *member) follow(x *node) *node {
	for _, i := range m.path {
		x = fieldNode(throughPointer(x), i)
	}
	return x
}
