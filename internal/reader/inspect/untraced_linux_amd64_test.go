package inspect

import (
	"testing"

	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/truth"
)

// Each of passed, named and Add runs twice, and one of its calls leaves no code.
const untracedMain = `package main

import (
	"fmt"

	"example.test/sums"
)

func passed(n int) int {
	return 2*n + step
}

func named(n int) int {
	return 3*n + step
}

var total, step = 0, 1
var kept []func(int) int

func callAndKeep(f func(int) int) {
	f(step)
	keep(f)
}

//go:noinline
func keep(f func(int) int) { kept = append(kept, f) }

func main() {
	fmt.Scanln()
	callAndKeep(passed)
	f := named
	f(step)
	keep(f)
	sums.Outer()

	total = passed(total)
	keep(nil)
	total = named(total)
	keep(nil)
	total = sums.Add(total)
	fmt.Println("ok")
}
`

const untracedLibrary = `package sums

var Step = 1

func Add(n int) int {
	return 5*n + Step
}

func inner() {
	Add(1)
}

func Outer() {
	inner()
}
`

func TestACallThatLeavesNoTraceIsNotMissedWithoutAMark(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"plain", "default"} {
		t.Run(build, func(t *testing.T) {
			r := &trial{T: t, build: build, dir: t.TempDir()}
			must.Succeed(t, withDependency(untracedMain, "sums", untracedLibrary).Write(r.dir))
			r.compile()
			for _, location := range []string{"main.passed", "main.go:10", "main.named", "main.go:14", "sums.Add", "sums.go:6"} {
				found, err := r.start(t).Resolve(location, "")
				if err != nil || marksOf(found) == 0 {
					r.wantHitsOrRefusal(location, 2)
				}
			}
		})
	}
}

// withDependency returns a program that has a library of one file, at example.test/name.
func withDependency(main, name, library string) truth.Program {
	module := "example.test/" + name
	return truth.Program{Files: map[string]string{
		"go.mod":             "module " + truth.Module + "\n\ngo 1.25\n\nrequire " + module + " v1.0.0\n",
		"main.go":            main,
		"vendor/modules.txt": "# " + module + " v1.0.0\n## explicit; go 1.25\n" + module + "\n",

		"vendor/" + module + "/" + name + ".go": library,
	}}
}
