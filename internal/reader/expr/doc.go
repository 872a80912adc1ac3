// Package expr gives a Go expression the meaning that it has in a program's source, and
// works out its value from the program's memory. No code runs in the program: a call is
// interpreted on a copy, by package interp.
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
//	memory       image, value, dynamic, reflect, methods, closures, maps, hash
//	checking     parse, check, names, localtypes, typeexpr, selector, members, calls, generics, lower, tree
//	evaluating   eval, operators, convert
//	calling      run, abi; getters and library are the models for what cannot be run
//	compiling    condition, instub, needs, compile*
//
// A build's Types are shared. A Scope, an Image and all that is made from them are for one goroutine at a time.
package expr
