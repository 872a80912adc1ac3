// Package dotted is imported with a dot.
package dotted

// Dotted needs no prefix.
var Dotted = "dot"
