// Command native has C code that does what a trap does not expect. It runs one
// scenario for each line of its input, and answers each with a line.
package main

// #include <stdlib.h>
// int scenario(const char *name);
import "C"

import (
	"bufio"
	"fmt"
	"os"
	"reflect"
	"syscall"
	"unsafe"
)

//export work
//go:noinline
func work(n C.int) C.int { return n + 1 }

//export disableSignalStackInGo
func disableSignalStackInGo() C.int {
	const disable = 2
	_, _, errno := syscall.RawSyscall(syscall.SYS_SIGALTSTACK, uintptr(unsafe.Pointer(&[3]uintptr{1: disable})), 0, 0)
	return C.int(errno)
}

//export dropCodeInGo
func dropCodeInGo() C.int {
	const page = 4096
	_, _, errno := syscall.RawSyscall(syscall.SYS_MADVISE, reflect.ValueOf(work).Pointer()&^(page-1), page, syscall.MADV_DONTNEED)
	return C.int(errno)
}

func main() {
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		name := C.CString(in.Text())
		fmt.Println(C.scenario(name))
		C.free(unsafe.Pointer(name))
	}
}
