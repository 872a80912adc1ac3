package main

import (
	"fmt"
	"maps"
	"slices"

	"lull.example/lull/internal/base/knownbug"
)

// repeats is how often the tests of a bug that did not show are run again. A bug that shows in
// half of all runs is then taken for fixed once in 2,048 times. Rarer bugs use [knownbug.ExpectSometimes].
const repeats = 10

// fixedBugs returns a problem for each known bug that shows in no test, however often repeat runs them.
func fixedBugs(report string, repeat func(test string) error) (problems []string, err error) {
	absent, err := knownbug.Absent(report)
	for round := 0; err == nil && round < repeats; round++ {
		for _, test := range absent {
			err = repeat(test)
			if err != nil {
				return nil, err
			}
		}
		absent, err = knownbug.Absent(report)
	}
	for _, bug := range slices.Sorted(maps.Keys(absent)) {
		problems = append(problems, fmt.Sprintf("FIXED BUT LISTED AS OPEN: %s did not show in %d runs of %s.\n"+
			"Make that an ordinary test, and remove the bug from docs/known-issues.md and from the open ones in journal/README.md.\n"+
			"If the bug only shows rarely, use knownbug.ExpectSometimes.", bug, repeats+1, absent[bug]))
	}
	return problems, err
}
