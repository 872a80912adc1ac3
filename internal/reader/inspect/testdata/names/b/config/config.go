// Package config shares its name with another.
package config

// Region is in both packages.
var Region = "b"
