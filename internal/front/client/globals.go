package client

import (
	"strconv"
	"strings"
)

// MaxGlobals is the most whose values one listing reads.
const MaxGlobals = 200

// GlobalExpr returns the expression for a global as a build lists it, whose package may have any import path.
func GlobalExpr(name string) string {
	dot := strings.LastIndexByte(name, '.')
	if dot <= 0 {
		return name
	}
	return strconv.Quote(name[:dot]) + name[dot:]
}
