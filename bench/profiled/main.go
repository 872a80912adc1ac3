// Profiled is lull with daemons that say where their time goes. Run it in lull's place, with a folder in LULL_PROFILE.
//
// Each agent, coordinator and reader then writes a CPU profile for each half minute, and a line for each call that it answers:
// when the call began and how long it took, in nanoseconds, then the bytes of its reply, its name and its caller.
// "machines report" sums up those lines.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"path"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/cli"
)

const profilePeriod = 30 * time.Second

// daemons names them by their commands. `lull agent` itself is only the watchdog of its child.
var daemons = map[string]string{"agent-child": "agent", "coordinator": "coordinator", "reader": "reader"}

func main() {
	folder := os.Getenv("LULL_PROFILE")
	if folder != "" && len(os.Args) > 1 && daemons[os.Args[1]] != "" {
		prefix := filepath.Join(folder, fmt.Sprintf("%s-%d", daemons[os.Args[1]], os.Getpid()))
		logCalls(create(prefix + ".calls"))
		go profile(prefix)
	}
	os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}

func create(name string) *os.File {
	file, err := os.Create(name)
	if err != nil {
		log.Fatal(err)
	}
	return file
}

// logCalls keeps the lines in memory for up to a second, so that a call seldom waits for the disk.
func logCalls(file *os.File) {
	var mu sync.Mutex
	lines := bufio.NewWriterSize(file, 1<<20)
	rpc.Observe = func(method, from string, began time.Time, replyBytes int) {
		took := time.Since(began)
		mu.Lock()
		defer mu.Unlock()
		fmt.Fprintln(lines, began.UnixNano(), int64(took), replyBytes, path.Base(method), from)
	}
	go func() {
		for range time.Tick(time.Second) {
			mu.Lock()
			err := lines.Flush()
			mu.Unlock()
			if err != nil {
				log.Fatal(err)
			}
		}
	}()
}

func profile(prefix string) {
	for {
		file := create(fmt.Sprintf("%s-%d.prof", prefix, time.Now().Unix()))
		err := pprof.StartCPUProfile(file)
		if err != nil {
			log.Fatal(err)
		}
		time.Sleep(profilePeriod)
		pprof.StopCPUProfile()
		err = file.Close()
		if err != nil {
			log.Fatal(err)
		}
	}
}
