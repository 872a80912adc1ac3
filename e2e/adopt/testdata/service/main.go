// Service answers HTTP on the address in its first argument.
package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"time"
	"unsafe"
)

//go:noinline
func boot() int { return os.Getpid() }

//go:noinline
func quote(sku string) string { return "quote " + sku }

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
		log.Fatal(syscall.Syscall(syscall.SYS_EXECVE, uintptr(unsafe.Pointer(argv[0])), uintptr(unsafe.Pointer(&argv[0])), 0))
	})
	log.Fatal(http.ListenAndServe(os.Args[1], nil))
}
