// Package spill moves large, unchanging slices of the heap into files, where the kernel's page cache keeps the parts that are used.
//
// A file is mapped over the slice's own addresses. So every slice and string that points into it stays good, and the
// collector decides when the file can go. A mapping outside the heap would leave those dangling once it was unmapped.
package spill
