// Member does what its arguments say, in order:
//
//	year        print the year
//	spawn N     run this program N times at once, each to print the year
//	exec        exec this program with the remaining arguments
//	rawexec     the same, by a route that has no hook
//	wait        print the pid and read a line
package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"
)

func ownSyscall(number uintptr, path *byte, argv **byte)

func main() {
	for args := os.Args[1:]; len(args) > 0; args = args[1:] {
		argv := append([]string{os.Args[0]}, args[1:]...)
		switch args[0] {
		case "year":
			fmt.Println(time.Now().Year())
		case "spawn":
			args = args[1:]
			spawn(args[0])
		case "exec":
			panic(syscall.Exec(argv[0], argv, os.Environ()))
		case "rawexec":
			list, _ := syscall.SlicePtrFromStrings(argv)
			ownSyscall(syscall.SYS_EXECVE, list[0], &list[0])
			panic("the exec failed")
		case "wait":
			fmt.Println(os.Getpid())
			bufio.NewScanner(os.Stdin).Scan()
		}
	}
}

func spawn(count string) {
	n, _ := strconv.Atoi(count)
	var wg sync.WaitGroup
	for range n {
		wg.Go(func() {
			cmd := exec.Command(os.Args[0], "year")
			cmd.Stdout = os.Stdout
			if err := cmd.Run(); err != nil {
				panic(err)
			}
		})
	}
	wg.Wait()
}
