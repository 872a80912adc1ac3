package symbols

import (
	"net/url"
	"path"
	"strings"
)

// cutPackage takes the import path off the linker's name for a function or a global, and undoes its escapes.
// The rest begins with a dot, unless there is no path.
func cutPackage(name string) (importPath, rest string) {
	plain, _, _ := strings.Cut(name, "[")
	slash := strings.LastIndex(plain, "/") + 1
	dot := strings.Index(plain[slash:], ".")
	if dot < 0 {
		return "", name
	}
	importPath, rest = name[:slash+dot], name[slash+dot:]
	if unescaped, err := url.PathUnescape(importPath); err == nil {
		importPath = unescaped
	}
	return importPath, rest
}

// PackageOf returns the import path in the linker's name for a function or a global, or "" if it has none.
func PackageOf(name string) string {
	importPath, _ := cutPackage(name)
	return importPath
}

// WithoutTypeArguments replaces each list of type arguments in a name.
func WithoutTypeArguments(name, replacement string) string {
	if !strings.Contains(name, "[") {
		return name
	}
	var short strings.Builder
	depth := 0
	for _, r := range name {
		switch {
		case r == '[':
			if depth++; depth == 1 {
				short.WriteString(replacement)
			}
		case r == ']':
			depth--
		case depth == 0:
			short.WriteRune(r)
		}
	}
	return short.String()
}

// DisplayName leaves out the shapes that the compiler names generic code after, and the linker's escapes.
func DisplayName(name string) string {
	importPath, rest := cutPackage(name)
	if importPath == "" || len(importPath)+len(rest) == len(name) && !strings.Contains(rest, "go.shape.") {
		return name
	}
	return importPath + withoutShapes(rest)
}

func withoutShapes(name string) string {
	if !strings.Contains(name, "go.shape.") {
		return name
	}
	return WithoutTypeArguments(name, "[...]")
}

// NameInSource is DisplayName with the package's name in place of its path. It is
// empty if that name is the end of the path, as most are, or is not known. Every plugin's is main, so its path says more.
func (t *Table) NameInSource(name string) string {
	importPath, rest := cutPackage(name)
	if own := t.packages[importPath]; own != "" && own != "main" && own != path.Base(importPath) {
		return own + withoutShapes(rest)
	}
	return ""
}

// BaseName leaves out a function's package, receiver and type arguments.
func BaseName(name string) string {
	name = WithoutTypeArguments(name, "")
	return name[strings.LastIndex(name, ".")+1:]
}

// ReceiverName returns what lies between a function's package and its base name, such as "(*Server)".
func ReceiverName(name string) string {
	name = WithoutTypeArguments(name, "")
	_, inPackage, _ := strings.Cut(name[strings.LastIndex(name, "/")+1:], ".")
	return inPackage[:max(strings.LastIndex(inPackage, "."), 0)]
}
