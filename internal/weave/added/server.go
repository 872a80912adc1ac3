//go:build ignore

package anyserver

import (
	"context"
	"fmt"
	"runtime"
)

// lullContext is the context that carries a request. lull finds the request by
// its place, right after the parent.
type lullContext struct {
	context.Context
	carrier runtime.LullCarrier
}

// serve makes this goroutine the handler of in, and c its context.
func (c *lullContext) serve(parent context.Context, in *runtime.LullInbound) context.Context {
	c.Context, c.carrier.Request = parent, in
	runtime.LullServe(&c.carrier)
	return c
}

func (c *lullContext) Value(key interface{}) interface{} { // older libraries are compiled as Go 1.17
	if _, ok := key.(runtime.LullKey); ok {
		return c.carrier.Request
	}
	return c.Context.Value(key)
}

func (c *lullContext) String() string {
	if named, ok := c.Context.(fmt.Stringer); ok {
		return named.String()
	}
	return fmt.Sprintf("%T", c.Context)
}
