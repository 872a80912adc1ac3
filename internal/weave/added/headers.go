//go:build ignore

package anyhttp

// Added to every copy of HTTP. A request that is sent on may hold an earlier caller's token.

import (
	"runtime"
	"strings"
)

func lullHasToken(header map[string][]string) bool {
	for _, name := range [...]string{runtime.LullHeader, runtime.LullField} {
		if values := header[name]; len(values) > 0 && lullIsToken(values[0]) {
			return true
		}
	}
	return false
}

// lullSignsToken reports whether a signature lists the token among the headers that it
// covers. To replace it would get the request refused.
func lullSignsToken(header map[string][]string) bool {
	for name, values := range header {
		if name = strings.ToLower(name); name != "authorization" && !strings.Contains(name, "sign") {
			continue
		}
		list := strings.ToLower(strings.Join(values, " "))
		for _, word := range strings.FieldsFunc(list, func(r rune) bool { return strings.ContainsRune(` ,;:="()`, r) }) {
			if word == runtime.LullField {
				return true
			}
		}
	}
	return false
}

func lullHold() { runtime.LullHold(nil) }

func lullServed(served bool) { runtime.LullServed(served) }
