// Command host loads the plugins that it is given, and calls each over and over. Tests find lines by their comments.
package main

import (
	"os"
	"plugin"
	"time"
)

//go:noinline
func report(n int) {
	println(n) // @report
}

func main() {
	var rules []func(int, func(int)) any
	for _, path := range os.Args[1:] {
		loaded, err := plugin.Open(path)
		if err != nil {
			panic(err)
		}
		apply, _ := loaded.Lookup("Apply")
		rules = append(rules, apply.(func(int, func(int)) any))
	}
	for i := 1; ; i++ {
		for _, apply := range rules {
			result := apply(i, report) // @apply
			println(result)            // @applied
		}
		time.Sleep(20 * time.Millisecond)
	}
}
