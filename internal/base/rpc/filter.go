package rpc

import (
	"context"
	"net/http"
)

// A Handler answers one method's calls.
type Handler[Request, Reply any] = func(context.Context, Request) (Reply, error)

// A Filter runs in place of a method's handler. It may refuse or change the request, and change the reply.
type Filter[Request, Reply any] = func(ctx context.Context, request Request, next Handler[Request, Reply]) (Reply, error)

// Filters has a Filter for each of some methods, by path.
type Filters map[string]any

// Filter adds the method's filter to a set.
func (m Method[Request, Reply]) Filter(set Filters, filter Filter[Request, Reply]) {
	set[m.path()] = filter
}

type filterKey struct{}

// Apply is for a Guard. It returns a context in which the request passes through its method's filter, or false if that has none.
func (set Filters) Apply(ctx context.Context, r *http.Request) (context.Context, bool) {
	filter, found := set[r.URL.Path]
	return context.WithValue(ctx, filterKey{}, filter), found
}

// filtered calls a handler, through the filter that a guard has applied, if any.
func filtered[Request, Reply any](ctx context.Context, request Request, handle Handler[Request, Reply]) (Reply, error) {
	if filter := ctx.Value(filterKey{}); filter != nil {
		return filter.(Filter[Request, Reply])(ctx, request, handle)
	}
	return handle(ctx, request)
}
