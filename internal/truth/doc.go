// Package truth is for tests: it gives programs, and what truly happens in them.
//
// [Generate] writes a random program of several packages. [Program.Record] runs a twin of
// a program, with the same lines, which notes each statement that it runs and the values of its
// variables. The program itself is left as it is, so the optimiser does to it all that it
// does to real code, and a test compares what lull says of it with the record.
package truth
