package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// endPipe reads a line, and then a pipe whose other end it has closed while a command waits.
func endPipe() {
	bufio.NewScanner(os.Stdin).Scan()
	var ends [2]int
	_ = syscall.Pipe2(ends[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK)
	done := make(chan error)
	go func() { done <- exec.Command("/bin/true").Run() }()
	for waitingChildren() == 0 {
		time.Sleep(time.Millisecond)
	}
	syscall.Close(ends[1])
	_, err := syscall.Read(ends[0], make([]byte, 1))
	fmt.Println(err)
	fmt.Println(<-done)
}
