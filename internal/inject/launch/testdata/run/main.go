// Run is the smallest `lull run`: run SOCKET COMMAND...
package main

import (
	"fmt"
	"os"

	"lull.example/lull/internal/inject/launch"
)

func main() {
	launch.Exec(os.Args[1], launch.Request{Group: "api"}, os.Args[2:], func(err error) {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(launch.ExitCode(err))
	})
}
