package main

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// farDescriptor lies past many free numbers, as one that was opened during a burst of connections does.
const farDescriptor = 1000

// reopenPort reads a line, and opens a port again that it has closed while a command waits. The command inherits another socket.
func reopenPort() {
	bufio.NewScanner(os.Stdin).Scan()
	listener, _ := net.Listen("unix", fmt.Sprint("@commander-", os.Getpid(), "-", time.Now().UnixNano()))
	raw, _ := listener.(*net.UnixListener).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		if err := syscall.Dup3(int(fd), farDescriptor, syscall.O_CLOEXEC); err != nil {
			panic(err)
		}
	})
	given, _ := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	file, _ := given.File()
	cmd := exec.Command("/bin/sh", "-c", "test -S /proc/self/fd/3")
	cmd.ExtraFiles = []*os.File{file}
	done := make(chan error)
	go func() { done <- cmd.Run() }()
	for waitingChildren() == 0 {
		time.Sleep(time.Millisecond)
	}
	listener.Close()
	syscall.Close(farDescriptor)
	_, err := net.Listen("unix", listener.Addr().String())
	fmt.Println(err)
	fmt.Println(<-done)
}
