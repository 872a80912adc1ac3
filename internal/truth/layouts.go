package truth

import (
	_ "embed"
	"slices"
)

//go:embed testdata/model/layouts.go
var layoutsSource string

// GenerateLayouts is Generate for a program that also has padded and large structs, and sums that the compiler can move.
func GenerateLayouts(seed uint64, functions int) Program {
	p := generate(seed, functions, generator{common: slices.Concat(commonKinds, []string{"sack", "sack", "sack", "load", "load", "load", "fee", "fee", "fee"})})
	p.Files["model/layouts.go"] = layoutsSource
	return p
}
