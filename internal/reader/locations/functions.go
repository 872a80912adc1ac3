package locations

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/reader/source"
	"lull.example/lull/internal/reader/symbols"
)

var initFunction = lazy.Regexp(`\.init\.\d+$`)

// plainName spells a method the same whether or not its receiver is a pointer.
var plainName = strings.NewReplacer("(*", "", ")", "")

// findFunctions returns the functions that a name means: one, or the copies of a
// generic one, or a package's init functions.
func (b *Build) findFunctions(name string) ([]string, error) {
	name = strings.ReplaceAll(name, "[...]", "") // as lull shows generic code
	base := symbols.BaseName(name)
	matches := map[string][]string{} // by the name that a user would write
	for _, fn := range b.Table.Funcs() {
		if fn.Wrapper || !strings.Contains(fn.Name, base) {
			continue
		}
		written := symbols.WithoutTypeArguments(fn.Name, "")
		if base == "init" {
			if strings.HasSuffix(written, ".init") && symbols.ReceiverName(written) == "" {
				continue // the compiler's own, which sets the package's variables
			}
			written = initFunction().ReplaceAllString(written, ".init")
		}
		if b.isSpelt(written, name) && !slices.Contains(matches[written], fn.Name) {
			matches[written] = append(matches[written], fn.Name)
		}
	}
	// The program's own come first, since the whole path of a standard package may be the name of one of them.
	names := preferOwn(slices.Collect(maps.Keys(matches)), func(written string) bool { return b.isLibrary(matches[written][0]) })
	for _, written := range names {
		if given := plainName.Replace(name); plainName.Replace(written) == given || plainName.Replace(symbols.DisplayName(written)) == given {
			return matches[written], nil
		}
	}
	switch len(names) {
	case 0:
		return nil, &source.NotFoundError{Message: fmt.Sprintf("the build has no function %s%s", name, b.hintFunction(name))}
	case 1:
		return matches[names[0]], nil
	default:
		for i, written := range names {
			names[i] = symbols.DisplayName(written)
		}
		return nil, source.Ambiguous(name, names, "give its package and type")
	}
}

// isSpelt reports whether a name may mean a function. It can leave out the package, the receiver or
// both, and can give the package by the end of its path or by its name.
func (b *Build) isSpelt(function, name string) bool {
	importPath, base, receiver := symbols.PackageOf(function), symbols.BaseName(function), plainName.Replace(symbols.ReceiverName(function))
	if hasPathSuffix(function, name) || hasPathSuffix(symbols.DisplayName(function), name) {
		return true
	}
	qualifier, ok := strings.CutSuffix("."+plainName.Replace(name), "."+base)
	qualifier = strings.TrimPrefix(qualifier, ".")
	isPackage := func(given string) bool {
		return given != "" && (hasPathSuffix(importPath, given) || b.Table.Packages()[importPath] == given)
	}
	inPackage, hasReceiver := strings.CutSuffix(qualifier, "."+receiver)
	return ok && (qualifier == "" || qualifier == receiver || isPackage(qualifier) || hasReceiver && isPackage(inPackage))
}

func (b *Build) isLibrary(function string) bool {
	switch fn := b.Table.Func(function); {
	case fn.Entry != 0:
		return b.Libraries.Contains(fn.File())
	default:
		return !b.Libraries.OwnsPackage(fn.Package())
	}
}

func (b *Build) hintFunction(name string) string {
	var candidates []string
	for _, fn := range b.Table.Funcs() {
		if !fn.Wrapper && b.Libraries.OwnsPackage(fn.Package()) {
			written := symbols.DisplayName(symbols.WithoutTypeArguments(fn.Name, ""))
			candidates = append(candidates, written[strings.LastIndex(written, "/")+1:], symbols.BaseName(written))
		}
	}
	return suggest.Hint(name[strings.LastIndex(name, "/")+1:], candidates)
}
