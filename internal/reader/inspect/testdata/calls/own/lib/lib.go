// Package lib has unexported names that package main has too.
package lib

// A Model is embedded by others.
type Model struct{ id, only int }

// New returns one.
func New() Model { return Model{111, 7} }

//go:noinline
func (Model) kind() string { return "lib" }

// KindOf keeps that method in the binary.
func KindOf(x any) string { return x.(interface{ kind() string }).kind() }
