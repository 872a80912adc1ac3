// Package apitest puts the API's answers in forms that tests can compare.
package apitest

import (
	"cmp"
	"strings"

	"lull.example/lull/internal/api"
)

// Outline writes a tree of calls on one line, such as "a*(b* c)". Each call is the
// gap or the name of its first frame, with a star if it is on the stack's path.
func Outline(c api.Call, name func(api.Frame) string) string {
	text := cmp.Or(string(c.Frames[0].Gap), name(c.Frames[0]))
	if c.OnPath {
		text += "*"
	}
	var below []string
	for _, callee := range c.Calls {
		below = append(below, Outline(callee, name))
	}
	if below != nil {
		text += "(" + strings.Join(below, " ") + ")"
	}
	return text
}
