//go:build ignore

package anyhttp

// Added to every copy of HTTP. A request that is sent on may hold an earlier caller's token.

import (
	"runtime"
	"strings"
)

// lullPrefix has two spaces. A proxy that parses the header writes one, so a
// server can tell its own peer's token from one that others have seen.
const (
	lullPrefix      = runtime.LullHeader + ":  "
	lullStatePrefix = runtime.LullStateHeader + ":  " + runtime.LullStateKey
)

// lullAppendToken appends a call's line of an HTTP/1.1 header. The last arguments come from lullState.
func lullAppendToken(to []byte, call *runtime.LullCall, others string, inState bool) []byte {
	prefix := lullPrefix
	if inState {
		prefix = lullStatePrefix
	}
	var text [runtime.LullTextLen]byte
	to = append(append(to, prefix...), runtime.LullText(call, &text)...)
	return append(append(to, others...), "\r\n"...)
}

func lullHasToken(header map[string][]string) bool {
	for _, name := range [...]string{runtime.LullHeader, runtime.LullField} {
		if values := header[name]; len(values) > 0 && lullIsToken(values[0]) {
			return true
		}
	}
	return false
}

// lullSigns reports whether a signature lists a field among the headers that it
// covers. To change that field would get the request refused.
func lullSigns(header map[string][]string, field string) bool {
	for name, values := range header {
		if name = strings.ToLower(name); name != "authorization" && !strings.Contains(name, "sign") {
			continue
		}
		list := strings.ToLower(strings.Join(values, " "))
		for _, word := range strings.FieldsFunc(list, func(r rune) bool { return strings.ContainsRune(` ,;:="()`, r) }) {
			if word == field {
				return true
			}
		}
	}
	return false
}

// describe is for a call that has just begun.
func (c *lullCall) describe(header map[string][]string, server, query string) {
	if c.call.ID == 0 {
		return
	}
	parents := header[runtime.LullTraceHeader]
	if parents == nil {
		parents = header[runtime.LullTraceField]
	}
	parent := ""
	if len(parents) == 1 && !strings.Contains(strings.ToLower(query), runtime.LullStateField) { // a presigned URL lists the headers that it covers
		parent = parents[0]
	}
	if parent != "" || c.call.Step != 0 {
		runtime.LullDescribe(parent, server)
		c.call = runtime.LullCurrent()
	}
}

// lullState reports whether a call's token goes in its tracestate, and returns what then follows it there.
func lullState(call *runtime.LullCall, header map[string][]string) (others string, inState bool) {
	if call.Span == 0 {
		return "", false
	}
	var lines []string
	for name, values := range header {
		if lullIsState(name) {
			lines = append(lines, values...)
		}
	}
	if len(lines) > 0 && lullSigns(header, runtime.LullStateField) {
		return "", false
	}
	return runtime.LullOtherMembers(lines)
}

func lullIsState(name string) bool { return strings.EqualFold(name, runtime.LullStateField) }

func lullHold() { runtime.LullHold(nil) }

func lullServed(served bool) { runtime.LullServed(served) }
