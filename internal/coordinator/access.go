package coordinator

import (
	"cmp"
	"context"
	"net/http"
	"regexp"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/ticket"
)

// administrator is the user that the coordinator's own home is logged in as.
const administrator = "admin"

const maxSessionID = 64

// A caller is whoever makes the request that a handler serves.
type caller struct {
	ticket.Claim
	session string
	from    string // network address
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// needs returns a guard that admits tickets with a role.
func (c *tickets) needs(role api.Role) rpc.Guard {
	return func(r *http.Request) (context.Context, error) {
		secret, session := rpc.Credentials(r)
		claim, ok := c.issuer.Verify(secret)
		if !ok {
			return nil, rpc.Errorf(rpc.Unauthenticated, "this fleet did not issue that ticket; ask its administrator for one (`lull invite`)")
		}
		if !claim.Role.Includes(role) {
			return nil, denied(claim.Role, role)
		}
		if len(session) > maxSessionID {
			return nil, rpc.Errorf(rpc.Invalid, "a session id has at most %d bytes", maxSessionID)
		}
		ctx := context.WithValue(r.Context(), callerKey{}, caller{claim, session, r.RemoteAddr})
		// Until the agents have answered, even the list of revoked tickets may be out of date.
		if role != api.RoleHost {
			if err := c.recoveries.Await(ctx); err != nil {
				return nil, err
			}
			unvouched := c.refuseUnvouched(claim) // first, so that a host which ends the doubt has brought its revocations
			return ctx, cmp.Or(c.checkRevoked(ctx), unvouched)
		}
		return ctx, c.checkRevoked(ctx)
	}
}

func denied(have, need api.Role) error {
	switch {
	case need == api.RoleHost:
		return rpc.Errorf(rpc.Denied, "that is a user's ticket; an agent needs one from `lull invite --host`")
	case have == api.RoleHost:
		return rpc.Errorf(rpc.Denied, "that is a host's ticket; a user needs one from `lull invite --user NAME`")
	}
	return rpc.Errorf(rpc.Denied, "your ticket has the role %q, and this needs %q; ask an administrator for another", have, need)
}

func (c *tickets) whoAmI(ctx context.Context, _ api.None) (api.User, error) {
	return callerOf(ctx).User, nil
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]*$`)

func checkName(kind, name string) error {
	if len(name) > 64 || !validName.MatchString(name) {
		return rpc.Errorf(rpc.Invalid, "%.80q cannot be a %s's name: use up to 64 letters, digits and . _ @ -", name, kind)
	}
	return nil
}

// checkHolder checks the name in a ticket, which for hosts is an optional label.
func checkHolder(owner api.User) error {
	switch {
	case owner.Role == api.RoleHost && owner.Name == "":
		return nil
	case owner.Role == api.RoleHost:
		return checkName("label", owner.Name)
	case strings.EqualFold(owner.Name, administrator):
		return rpc.Errorf(rpc.Invalid, "%q is the coordinator's own user; choose another name", owner.Name)
	}
	return checkName("user", owner.Name)
}
