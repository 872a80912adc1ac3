package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// relock reads a line, and locks a file again that it has closed while a command waits. The
// command is named by a descriptor that its exec closes, and inherits another file.
func relock(path string) {
	bufio.NewScanner(os.Stdin).Scan()
	lock := func() (*os.File, error) {
		file, _ := os.Create(path)
		return file, syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	locked, _ := lock()
	given, _ := os.Create(path + "-given")
	shell, _ := os.Open("/bin/sh")
	defer shell.Close()
	cmd := exec.Command(fmt.Sprint("/proc/self/fd/", shell.Fd()), "-c", "test -f /proc/self/fd/3")
	cmd.Args[0], cmd.ExtraFiles = "sh", []*os.File{given}
	done := make(chan error)
	go func() { done <- cmd.Run() }()
	for waitingChildren() == 0 {
		time.Sleep(time.Millisecond)
	}
	locked.Close()
	_, err := lock()
	fmt.Println(err)
	fmt.Println(<-done)
}

// relockExisting is relock for a folder or a program, and a command that is named by its path.
func relockExisting(path string) {
	bufio.NewScanner(os.Stdin).Scan()
	locked, _ := os.Open(path)
	_ = syscall.Flock(int(locked.Fd()), syscall.LOCK_EX)
	done := make(chan error)
	go func() { done <- exec.Command("/bin/true").Run() }()
	for waitingChildren() == 0 {
		time.Sleep(time.Millisecond)
	}
	locked.Close()
	again, _ := os.Open(path)
	fmt.Println(syscall.Flock(int(again.Fd()), syscall.LOCK_EX|syscall.LOCK_NB))
	fmt.Println(<-done)
}
