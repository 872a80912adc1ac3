// Package suggest finds what a mistyped name probably meant.
package suggest

import (
	"fmt"
	"strings"

	"github.com/agnivade/levenshtein"
)

// Nearest returns the candidate with the fewest edits from name, and their
// number. Letter case does not count. With no candidates it returns "".
func Nearest(name string, candidates []string) (nearest string, edits int) {
	name = strings.ToLower(name)
	for _, candidate := range candidates {
		n := levenshtein.ComputeDistance(name, strings.ToLower(candidate))
		if nearest == "" || n < edits || n == edits && candidate < nearest {
			nearest, edits = candidate, n
		}
	}
	return nearest, edits
}

// Hint returns the end of an error message that offers the nearest candidate.
func Hint(name string, candidates []string) string {
	nearest, _ := Nearest(name, candidates)
	if nearest == "" {
		return ""
	}
	return fmt.Sprintf("; did you mean %q?", nearest)
}
