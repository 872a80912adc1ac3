// Machines says how a fleet's machines spent each phase of a benchmark: computing, sending, on disk or idle, and in which of lull's calls.
//
//	machines record ROLE FILE     on each machine, for the whole run; FILE ends in .usage
//	machines report PHASES DIR    afterwards; DIR has a folder for each machine, with that file and those of bench/profiled
//
// PHASES is the file that a benchmark's --phases wrote. Machines of one ROLE, such as host or coordinator, are summed up together.
package main

import (
	"log"
	"os"
)

func main() {
	log.SetFlags(0)
	log.SetPrefix("machines: ")
	switch args := os.Args[1:]; {
	case len(args) == 3 && args[0] == "record":
		log.Fatal(record(args[1], args[2]))
	case len(args) == 3 && args[0] == "report":
		err := report(os.Stdout, args[1], args[2])
		if err != nil {
			log.Fatal(err)
		}
	default:
		log.Fatal("give \"record ROLE FILE\" or \"report PHASES DIR\"")
	}
}
