// Package tools is not named as its folder is.
package tools

// Count is a variable.
var Count = 4
