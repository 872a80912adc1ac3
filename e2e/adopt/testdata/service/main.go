// Service answers HTTP on the address in its first argument.
package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"
	"unsafe"
)

//go:noinline
func boot() int { return os.Getpid() }

//go:noinline
func quote(sku string) string { return "quote " + sku }

func ownSyscall(number uintptr, path *byte, argv **byte)

func main() {
	log.Println("started", boot())
	http.HandleFunc("/now", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, time.Now().UnixNano()) })
	http.HandleFunc("/quote", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, quote(r.URL.RawQuery)) })
	http.HandleFunc("/child", func(_ http.ResponseWriter, r *http.Request) {
		child := exec.Command(os.Args[0], r.URL.RawQuery)
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		log.Println(child.Start())
	})
	http.HandleFunc("/exec", func(_ http.ResponseWriter, r *http.Request) {
		log.Fatal(syscall.Exec(os.Args[0], []string{os.Args[0], r.URL.RawQuery}, os.Environ()))
	})
	http.HandleFunc("/escape", func(_ http.ResponseWriter, r *http.Request) { // an exec that has no hook
		argv, _ := syscall.SlicePtrFromStrings([]string{os.Args[0], r.URL.RawQuery})
		ownSyscall(syscall.SYS_EXECVE, argv[0], &argv[0])
		log.Fatal("the exec failed")
	})
	http.HandleFunc("/execveat", func(_ http.ResponseWriter, r *http.Request) {
		const execveat, emptyPath = 322, 0x1000
		argv, _ := syscall.SlicePtrFromStrings([]string{os.Args[0], r.URL.RawQuery})
		fd, _ := syscall.Open(os.Args[0], syscall.O_CLOEXEC, 0)
		log.Fatal(syscall.Syscall6(execveat, uintptr(fd), uintptr(unsafe.Pointer(new(byte))), uintptr(unsafe.Pointer(&argv[0])), 0, emptyPath, 0))
	})
	http.HandleFunc("/confine", func(w http.ResponseWriter, r *http.Request) { // from now on, a call with this number kills
		number, _ := strconv.Atoi(r.URL.RawQuery)
		const load, equal, give, kill, allow, noNewPrivileges, seccomp = 0x20, 0x15, 6, 0x80000000, 0x7fff0000, 38, 317
		rules := []syscall.SockFilter{{Code: load}, {Code: equal, K: uint32(number), Jf: 1}, {Code: give, K: kill}, {Code: give, K: allow}}
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_, _, _ = syscall.RawSyscall6(syscall.SYS_PRCTL, noNewPrivileges, 1, 0, 0, 0, 0)
		_, _, errno := syscall.Syscall(seccomp, 1, 1, uintptr(unsafe.Pointer(&syscall.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]})))
		fmt.Fprint(w, int(errno))
	})
	log.Fatal(http.ListenAndServe(os.Args[1], nil))
}
