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
	"unsafe"
)

//export work
//go:noinline
func work(n C.int) C.int { return n + 1 }

func main() {
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		name := C.CString(in.Text())
		fmt.Println(C.scenario(name))
		C.free(unsafe.Pointer(name))
	}
}
