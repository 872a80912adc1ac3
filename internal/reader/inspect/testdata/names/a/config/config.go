// Package config shares its name with another.
package config

// Both packages have Region.
var (
	Region = "a"
	OnlyA  = 1
)

// Later returns a function literal, which is named after a caller that this is inlined in.
func Later() func() string {
	return func() string {
		return Region // @literal
	}
}
