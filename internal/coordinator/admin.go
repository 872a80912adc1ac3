package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
)

// The adminService invites and revokes.
type adminService struct {
	*fleet
	roster *roster.Roster
	pauses *pauseService
}

func (c *adminService) invite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	if !slices.Contains([]api.Role{api.RoleHost, api.RoleLook, api.RoleDebug, api.RoleAdmin}, request.Role) {
		return api.Invitation{}, rpc.Errorf(rpc.Invalid, "there is no role %q; use look, debug or admin", request.Role)
	}
	if err := checkHolder(request.User); err != nil {
		return api.Invitation{}, err
	}
	claim := ticket.Claim{User: request.User, Serial: c.tickets.nextSerial(request.User)}
	address := c.address
	if request.Address != "" {
		address = request.Address
		if _, _, err := net.SplitHostPort(address); err != nil || strings.ContainsAny(address, " /") {
			return api.Invitation{}, rpc.Errorf(rpc.Invalid, "%q is not an address of the form HOST:PORT", address)
		}
	}
	if err := c.noteUser(request.User); err != nil {
		return api.Invitation{}, err
	}
	err := c.audit.write(callerOf(ctx).Name, "invite", strings.TrimSpace(string(claim.Role)+" "+claim.Name))
	return api.Invitation{Ticket: c.tickets.issuer.Issue(address, claim).String()}, err
}

// invitedUsers has each user's name, under its lower case.
var invitedUsers = store.Table[string]("users")

// noteUser refuses a name that only capitals tell from another's, since one revocation ends both.
func (c *adminService) noteUser(user api.User) (refusal error) {
	if user.Role == api.RoleHost {
		return nil
	}
	err := c.db.Update(func(tx *store.Tx) {
		if known, found := invitedUsers.Get(tx, strings.ToLower(user.Name)); !found {
			invitedUsers.Put(tx, strings.ToLower(user.Name), user.Name)
		} else if known != user.Name {
			refusal = rpc.Errorf(rpc.Conflict, "there is already a user %q; invite them by that name, or choose another", known)
		}
	})
	return cmp.Or(err, refusal)
}

// revoke ends a user's tickets, breakpoints and holds, or the hosts' tickets that have a label.
func (c *adminService) revoke(ctx context.Context, owner api.User) (api.Revocation, error) {
	result := api.Revocation{Hosts: []string{}}
	if err := checkHolder(owner); err != nil {
		return result, err
	}
	for _, link := range c.hosts.Connected() {
		if owner.Role == api.RoleHost && strings.EqualFold(link.Ticket.Name, owner.Name) {
			result.Hosts = append(result.Hosts, link.Name)
		}
	}
	slices.Sort(result.Hosts)
	c.roster.Change(func(orders *hostapi.Orders) { c.tickets.revoke(owner, orders) })
	detail := owner.Name
	var doubt error
	if owner.Role == api.RoleHost {
		detail = strings.TrimSpace("host tickets " + owner.Name)
	} else {
		// This also takes the breakpoints that do not name their ticket, and waits for the fleet to run.
		c.pauses.evict(ctx, floor.Evict{Why: revokedNote, Match: func(who floor.Holder) bool { return strings.EqualFold(who.User, owner.Name) }})
		result.Warning, doubt = c.doubtName(owner.Name)
	}
	c.hosts.AwaitApplied(ctx, c.orders.Get().Version)
	return result, cmp.Or(c.audit.write(callerOf(ctx).Name, "revoke", detail), doubt)
}

// doubtName keeps a mistyped name from passing for the user who was meant. A
// name that is not known may still have tickets, from before a disk was lost.
func (c *adminService) doubtName(name string) (warning string, err error) {
	known, err := store.Read(c.db, func(tx *store.Tx) (names []string) {
		for folded := range invitedUsers.From(tx, "") {
			names = append(names, folded)
		}
		return names
	})
	if err != nil || slices.Contains(known, strings.ToLower(name)) {
		return "", err
	}
	if nearest, edits := suggest.Nearest(strings.ToLower(name), known); nearest != "" && looksMistyped(name, nearest, edits) {
		return "", rpc.Errorf(rpc.NotFound, "no invitation of %q is on record; did you mean %q? Only tickets named %[1]q have been ended", name, nearest)
	}
	return fmt.Sprintf("no invitation of %q is on record; `lull audit` shows who was invited", name), nil
}

func (c *adminService) catchUp(ctx context.Context, request api.CatchUpRequest) (api.None, error) {
	c.clock.CatchUp(request.On)
	detail := "off"
	if request.On {
		detail = "on"
	}
	return api.None{}, c.audit.write(callerOf(ctx).Name, "catch-up", detail)
}
