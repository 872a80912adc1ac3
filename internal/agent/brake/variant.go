package brake

import "strings"

// Variant names the experiments that are on. The linker sets it.
var Variant string

// Tries reports whether an experiment is on.
func Tries(letter string) bool { return strings.Contains(Variant, letter) }
