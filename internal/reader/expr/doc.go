// Package expr gives a Go expression the meaning that it has in a program's source, and
// works out its value from the program's memory. No code runs in the program.
//
// Names are resolved here, and types come from the DWARF. go/types then checks the
// operators and folds the constants. The typed tree has two uses: Eval reads a Value
// from an Image, and Scope.Condition compiles it for the trap stub.
//
// A read that fails is always an error. It is never nil, false or a missing key.
//
// The files, by job:
//
//	the build    program, types, typename, declare
//	memory       image, value, dynamic, reflect, maps, hash
//	checking     parse, check, names, typeexpr, selector, calls, lower, tree
//	evaluating   eval, operators, convert, library
//	compiling    condition, needs, compile*
//
// A Program, and all that is made from it, is for one goroutine at a time.
package expr
