// Package config shares its name with another.
package config

// Region is in both packages.
var Region = "b"

// OnlyB is not in the other package of this name.
const OnlyB = 2
