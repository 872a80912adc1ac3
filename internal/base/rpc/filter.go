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

// An Edit returns the reply to send in place of a handler's. It has the same type.
type Edit func(request, reply any) any

type editKey struct{}

// WithEdit is for a Guard. It returns a context in which the reply is edited, whatever the method.
func WithEdit(ctx context.Context, edit Edit) context.Context {
	return context.WithValue(ctx, editKey{}, edit)
}

// filtered calls a handler, through any filter and edit that a guard has applied.
func filtered[Request, Reply any](ctx context.Context, request Request, handle Handler[Request, Reply]) (reply Reply, err error) {
	if filter := ctx.Value(filterKey{}); filter != nil {
		reply, err = filter.(Filter[Request, Reply])(ctx, request, handle)
	} else {
		reply, err = handle(ctx, request)
	}
	if edit, found := ctx.Value(editKey{}).(Edit); found && err == nil {
		reply = edit(request, reply).(Reply)
	}
	return reply, err
}
