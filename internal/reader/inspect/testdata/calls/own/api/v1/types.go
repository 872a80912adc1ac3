// Package v1 has no code, so only its types say what it is named.
package v1

// An Item is for sale.
type Item struct{ Name string }
