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
	in runtime.LullInbound
}

func (c *lullContext) Value(key any) any {
	if _, ok := key.(runtime.LullKey); ok {
		return &c.in
	}
	return c.Context.Value(key)
}

func (c *lullContext) String() string { return fmt.Sprint(c.Context) }
