package main

import (
	"context"
	"time"
)

type tenantFirst struct {
	tenant string
	context.Context
}

type boxed struct{ *tenantFirst }

// A merged context ends with one parent, and has the values of another.
type merged struct {
	context.Context
	values context.Context
}

func (m merged) Value(key any) any { return m.values.Value(key) }

var lifetime, _ = context.WithTimeout(context.Background(), time.Hour)

// ownContexts do not begin with the parent that has the request.
var ownContexts = map[string]func(context.Context) context.Context{
	"pointer": func(parent context.Context) context.Context { return &tenantFirst{"north", parent} },
	"value":   func(parent context.Context) context.Context { return tenantFirst{"north", parent} },
	"boxed":   func(parent context.Context) context.Context { return boxed{&tenantFirst{"north", parent}} },
	"merged":  func(parent context.Context) context.Context { return merged{lifetime, parent} },
	"layered": func(parent context.Context) context.Context {
		inner := merged{context.Background(), &tenantFirst{"north", context.WithoutCancel(parent)}}
		return context.WithValue(&merged{lifetime, inner}, merged{}, "outermost")
	},
}
