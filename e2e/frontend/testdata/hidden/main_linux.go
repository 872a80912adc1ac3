// Command hidden is not dumpable, and with a second argument is nobody's. It adds its
// first to the file "ready", and at SIGTERM to "ended". It also ends once there is a file "quit".
package main

import (
	"fmt"
	"log"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	ready, ended := open("ready"), open("ended")
	if len(os.Args) > 2 {
		const nobody, same = 65534, -1
		check(unix.Setresuid(nobody, same, nobody)) // the effective user has no say in who may signal it
	}
	check(unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
	term := make(chan os.Signal, 1)
	signal.Notify(term, unix.SIGTERM)
	fmt.Fprintln(ready, os.Args[1])
	for _, err := os.Stat("quit"); err != nil; _, err = os.Stat("quit") {
		select {
		case <-term:
			fmt.Fprintln(ended, os.Args[1])
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func open(name string) *os.File {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	check(err)
	return file
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
