package coordinator

import (
	"context"
	"maps"
	"net"
	"net/http"
	"regexp"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/rpc"
	"lull.example/lull/internal/ticket"
)

// administrator is the user that the coordinator's own home is logged in as.
const administrator = "admin"

const maxSessionID = 64

const revokedNote = "its ticket was revoked"

// A caller is whoever makes the request that a handler serves.
type caller struct {
	ticket.Claim
	session string
	from    string // network address
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// needs returns a guard that admits tickets with a role.
func (c *coordinator) needs(role api.Role) rpc.Guard {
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
		if role == api.RoleHost {
			return ctx, nil
		}
		// Until the agents have answered, even the list of revoked tickets may be out of date.
		if err := c.recoveries.await(ctx); err != nil {
			return nil, err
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

// checkRevoked is also called after a long wait, which a revocation may have overtaken.
func (c *coordinator) checkRevoked(ctx context.Context) error {
	who := callerOf(ctx)
	if who.Serial < c.orders.get().Revocations[who.Name] {
		return rpc.Errorf(rpc.Unauthenticated, "your ticket was revoked; ask an administrator for a new one")
	}
	return nil
}

func (c *coordinator) whoAmI(ctx context.Context, _ api.None) (api.User, error) {
	return callerOf(ctx).User, nil
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]*$`)

func checkName(kind, name string) error {
	if len(name) > 64 || !validName.MatchString(name) {
		return rpc.Errorf(rpc.Invalid, "%.80q cannot be a %s's name: use up to 64 letters, digits and . _ @ -", name, kind)
	}
	return nil
}

func checkUserName(name string) error {
	if strings.EqualFold(name, administrator) {
		return rpc.Errorf(rpc.Invalid, "%q is the coordinator's own user; choose another name", name)
	}
	return checkName("user", name)
}

func (c *coordinator) invite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	claim := ticket.Claim{User: request.User}
	switch request.Role {
	case api.RoleHost:
		claim.Name = ""
	case api.RoleLook, api.RoleDebug, api.RoleAdmin:
		if err := checkUserName(request.Name); err != nil {
			return api.Invitation{}, err
		}
		claim.Serial = c.orders.get().Revocations[request.Name]
	default:
		return api.Invitation{}, rpc.Errorf(rpc.Invalid, "there is no role %q; use look, debug or admin", request.Role)
	}
	address := c.address
	if request.Address != "" {
		address = request.Address
		if _, _, err := net.SplitHostPort(address); err != nil || strings.ContainsAny(address, " /") {
			return api.Invitation{}, rpc.Errorf(rpc.Invalid, "%q is not an address of the form HOST:PORT", address)
		}
	}
	err := c.audit(callerOf(ctx).Name, "invite", strings.TrimSpace(string(claim.Role)+" "+claim.Name))
	return api.Invitation{Ticket: c.issuer.Issue(address, claim).String()}, err
}

// revoke ends a user's tickets, breakpoints and holds.
func (c *coordinator) revoke(ctx context.Context, request api.NameRequest) (api.None, error) {
	if err := checkUserName(request.Name); err != nil {
		return api.None{}, err
	}
	version, err := c.orders.change(func(orders *hostapi.Orders) {
		orders.Revocations = maps.Clone(orders.Revocations)
		orders.Revocations[request.Name]++
	})
	if err != nil {
		return api.None{}, err
	}
	if err := c.evict(ctx, revokedNote, func(who holder) bool { return who.user == request.Name }); err != nil {
		return api.None{}, err
	}
	c.awaitDelivery(ctx, version)
	return api.None{}, c.audit(callerOf(ctx).Name, "revoke", request.Name)
}
