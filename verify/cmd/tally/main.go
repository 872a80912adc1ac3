// Command tally runs one service of the workload. The verify command starts it.
package main

import (
	"flag"
	"log"

	"lull.example/lull/verify/layout"
	"lull.example/lull/verify/tally"
)

func main() {
	var l layout.Layout
	var s layout.Service
	l.Flags(flag.CommandLine)
	flag.StringVar(&s.Group, "group", "", "the service's role")
	flag.StringVar(&s.Name, "name", "", "the process's name")
	flag.StringVar(&s.Host, "host", "", "this host's address, one of --hosts")
	flag.IntVar(&s.Number, "number", 0, "the process's number in its group")
	flag.Parse()
	if err := l.Validate(); err != nil {
		log.Fatal(err)
	}
	if err := tally.Run(l, s); err != nil {
		log.Fatal(err)
	}
}
