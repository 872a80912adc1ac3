package access

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
)

// GroupsOf returns the groups of the caller's ticket. The coordinator's own work has no caller, and is for the whole fleet.
func GroupsOf(ctx context.Context) api.Groups {
	who, _ := ctx.Value(callerKey{}).(Caller)
	return who.Groups
}

// CheckGroup refuses a group that the caller's ticket leaves out. It passes AnyGroup, which the handler must narrow to the caller's groups.
func CheckGroup(ctx context.Context, group string) error {
	if groups := GroupsOf(ctx); group != api.AnyGroup && !groups.Allow(group) {
		return groups.Refuse("group " + group)
	}
	return nil
}

// CheckProcess refuses a process whose group the caller's ticket leaves out.
func CheckProcess(ctx context.Context, name, group string) error {
	if groups := GroupsOf(ctx); !groups.Allow(group) {
		return groups.Refuse("process " + name)
	}
	return nil
}

// scoped puts the call of a ticket with groups through its route's filter. It refuses a route that has none, and so any new one.
func (c *Tickets) scoped(ctx context.Context, r *http.Request) (context.Context, error) {
	groups := GroupsOf(ctx)
	if groups == "" {
		return ctx, nil
	}
	ctx, found := c.Scopes.Apply(ctx, r)
	if !found {
		return nil, groups.Refuse("a call that covers the whole fleet (" + strings.TrimPrefix(r.URL.Path, "/api/") + ")")
	}
	return ctx, nil
}

// Narrow returns the items whose processes the caller may read. It fails if that leaves out all of them.
func Narrow[Item any](ctx context.Context, items []Item, processOf func(Item) api.Process) ([]Item, error) {
	allowed := slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !GroupsOf(ctx).Allow(processOf(item).Group) })
	if len(allowed) == 0 && len(items) > 0 {
		return nil, GroupsOf(ctx).Refuse("process " + processOf(items[0]).Name)
	}
	return allowed, nil
}
