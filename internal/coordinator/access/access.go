// Package access decides who may call the coordinator, and records what they did: tickets, revocations and the audit log.
package access

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/lazy"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// Administrator is the user that the coordinator's own home is logged in as.
const Administrator = "admin"

const maxSessionID = 64

// A Caller is whoever makes the request that a handler serves.
type Caller struct {
	ticket.Claim
	Session string
	From    string // network address
}

type callerKey struct{}

// WithCaller returns a context in which CallerOf gives who.
func WithCaller(ctx context.Context, who Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, who)
}

// CallerOf returns the caller that a guard has admitted.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

// ErrNotIssued is all that a client with no valid ticket is told.
var ErrNotIssued = rpc.Errorf(rpc.Unauthenticated, "this fleet did not issue that ticket; ask its administrator for one (`lull invite`)")

// Needs returns a guard that admits tickets with a role.
func (c *Tickets) Needs(role api.Role) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		secret, session := rpc.Credentials(r)
		claim, ok := c.Issuer.Verify(secret)
		if !ok {
			return nil, ErrNotIssued
		}
		if !claim.Role.Includes(role) {
			return nil, Denied(claim.Role, role)
		}
		if len(session) > maxSessionID {
			return nil, rpc.Errorf(rpc.Invalid, "a session id has at most %d bytes", maxSessionID)
		}
		ctx, err := c.scoped(WithCaller(r.Context(), Caller{claim, session, r.RemoteAddr}), r)
		if err != nil {
			return nil, err
		}
		// Until the hosts have called, even the list of revoked tickets may be out of date.
		if role != api.RoleHost {
			if err := c.Recoveries.Await(ctx); err != nil {
				return nil, err
			}
			unvouched := c.refuseUnvouched(claim) // first, so that a host which ends the doubt has brought its revocations
			return ctx, cmp.Or(c.CheckRevoked(ctx), unvouched)
		}
		return ctx, c.CheckRevoked(ctx)
	}
}

// OnlyOwnHome returns a guard for a state that may be old. It admits only the coordinator's own user, since any other's ticket may have been revoked.
func (c *Tickets) OnlyOwnHome(refusal error) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		ctx, err := c.Needs(api.RoleLook)(r)
		if err == nil && CallerOf(ctx).Name != Administrator {
			return nil, refusal
		}
		return ctx, err
	}
}

// Coordinator is the claim of every coordinator's ticket. It cannot be revoked, since it yields the fleet's key.
var Coordinator = ticket.Claim{User: api.User{Role: api.RoleCoordinator}}

// CoordinatorsOnly returns a guard that admits only a coordinator's ticket.
func CoordinatorsOnly(issuer *ticket.Issuer) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		secret, _ := rpc.Credentials(r)
		claim, ok := issuer.Verify(secret)
		if !ok || claim != Coordinator {
			return nil, rpc.Errorf(rpc.Denied, "a coordinator needs a ticket from `lull invite --coordinator`")
		}
		return r.Context(), nil
	}
}

func Denied(have, need api.Role) error {
	switch {
	case have == api.RoleCoordinator:
		return rpc.Errorf(rpc.Denied, "that is a coordinator's ticket, which is only for `lull coordinator --join`")
	case need == api.RoleHost:
		return rpc.Errorf(rpc.Denied, "that is a user's ticket; an agent needs one from `lull invite --host`")
	case have == api.RoleHost:
		return rpc.Errorf(rpc.Denied, "that is a host's ticket; a user needs one from `lull invite --user NAME`")
	}
	return rpc.Errorf(rpc.Denied, "your ticket has the role %q, and this needs %q; ask an administrator for another", have, need)
}

func (c *Tickets) WhoAmI(ctx context.Context, _ api.None) (api.User, error) {
	return CallerOf(ctx).User, nil
}

var validName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._@-]*$`)

func CheckName(kind, name string) error {
	if len(name) > 64 || !validName().MatchString(name) {
		return rpc.Errorf(rpc.Invalid, "%.80q cannot be a %s's name: use up to 64 letters, digits and . _ @ -", name, kind)
	}
	return nil
}

// CheckHolder checks the name in a ticket, which for hosts is an optional label.
func CheckHolder(owner api.User) error {
	switch {
	case owner.Role == api.RoleHost && owner.Name == "":
		return nil
	case owner.Role == api.RoleHost:
		return CheckName("label", owner.Name)
	case strings.EqualFold(owner.Name, Administrator):
		return rpc.Errorf(rpc.Invalid, "%q is the coordinator's own user; choose another name", owner.Name)
	}
	return CheckName("user", owner.Name)
}

func (c Caller) Holder() floor.Holder { return floor.Holder{User: c.Name, Session: c.Session} }

func HolderOf(intent hostapi.Intent) floor.Holder {
	return floor.Holder{User: intent.Owner, Session: intent.Session}
}
