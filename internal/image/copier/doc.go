// Package copier makes images of running Go processes. It uses no DWARF. What it knows of
// a program comes from the tables that the runtime keeps for itself, and from image.Roots if it has them.
//
//	program   where those tables are in one build
//	frames    function tables: the size of each frame, and which of its words are live
//	shapes    type descriptors: where a type has pointers, and to what
//	spans     the allocator's records: the bounds and age of an object of unknown type
//	stack     the frames of one goroutine
//	roots     what they point to
//	walk      the order in which objects are copied
//	evidence  what a reader needs to judge dead pointers
//	memory    batched reads, of each block once, paid for from a budget
//
// The process's memory may hold anything. Every look at it and all that is queued are paid for from one
// budget, which ends the walk when it runs out.
//
// A wrong guess here costs bytes, or leaves a value "not captured". It cannot make one wrong,
// since the bytes are never changed, and the reader decides which pointers are still good.
package copier
