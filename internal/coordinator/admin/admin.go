// Package admin serves an administrator's commands, and ends what a revoked ticket held.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/base/suggest"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/breakpoints"
	"lull.example/lull/internal/coordinator/clock"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/coordinator/intents"
	"lull.example/lull/internal/coordinator/pauses"
	"lull.example/lull/internal/coordinator/replica"
	"lull.example/lull/internal/coordinator/roster"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/ticket"
	"lull.example/lull/internal/token"
)

// A Service invites and revokes.
type Service struct {
	Ctx         context.Context // ends at shutdown
	Address     string          // the coordinator's
	Term        *replica.Term
	DB          *store.DB
	Orders      *intents.Book
	Hosts       *hosts.Table
	Roster      *roster.Roster
	Tickets     *access.Tickets
	Audit       *access.Audit
	Clock       *clock.Clock
	Floor       *floor.Floor
	Breakpoints *breakpoints.Service
	Pauses      *pauses.Service
}

func (c *Service) Invite(ctx context.Context, request api.InviteRequest) (api.Invitation, error) {
	if request.Groups != "" {
		if !api.RoleDebug.Includes(request.Role) {
			return api.Invitation{}, rpc.Errorf(rpc.Invalid, "only the roles look, snapshot and debug can be limited to groups; %q is for the whole fleet", request.Role)
		}
		var err error
		if request.Groups, err = api.ParseGroups(string(request.Groups)); err != nil {
			return api.Invitation{}, rpc.Errorf(rpc.Invalid, "%v", err)
		}
	}
	if request.Role == api.RoleCoordinator {
		return c.issue(ctx, request.Address, access.Coordinator)
	}
	if request.Role != api.RoleHost && !request.Role.IsUsers() {
		return api.Invitation{}, rpc.Errorf(rpc.Invalid, "there is no role %q; use snapshot, look, debug or admin", request.Role)
	}
	if err := access.CheckHolder(request.User); err != nil {
		return api.Invitation{}, err
	}
	return c.issue(ctx, request.Address, ticket.Claim{User: request.User, Serial: c.Tickets.Serial(request.User, c.Tickets.Orders.Get())})
}

// issue makes a ticket that names every coordinator, or else the one address that its holder can reach.
func (c *Service) issue(ctx context.Context, address string, claim ticket.Claim) (api.Invitation, error) {
	var others []string
	if address == "" {
		others = slices.DeleteFunc(c.Term.Addresses(), func(other string) bool { return other == c.Address })
	} else {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.ContainsAny(address, " /,") {
			return api.Invitation{}, rpc.Errorf(rpc.Invalid, "%q is not an address of the form HOST:PORT", address)
		}
	}
	if err := c.noteUser(claim.User); err != nil {
		return api.Invitation{}, err
	}
	err := c.Audit.Write(access.CallerOf(ctx).Name, "invite", strings.TrimSpace(string(claim.Role)+" "+claim.Name+" "+string(claim.Groups)))
	issued := c.Tickets.Issuer.Issue(cmp.Or(address, c.Address), claim)
	issued.Others = strings.Join(others, ",")
	return api.Invitation{Ticket: issued.String()}, err
}

// Forget drops a coordinator, given its address, or a host. No host's name has a colon.
func (c *Service) Forget(ctx context.Context, request api.NameRequest) (api.None, error) {
	if !strings.Contains(request.Name, ":") {
		return c.Roster.Forget(ctx, request)
	}
	err := c.Term.Forget(ctx, request.Name)
	if err != nil {
		return api.None{}, err
	}
	return api.None{}, c.Audit.Write(access.CallerOf(ctx).Name, "forget", "coordinator "+request.Name)
}

// invitedUsers has each user's name, under its lower case.
var invitedUsers = store.Table[string]("users")

// noteUser refuses a name that only capitals tell from another's, since one revocation ends both. It also refuses one that has another's tag.
func (c *Service) noteUser(user api.User) (refusal error) {
	if user.Role == api.RoleHost || user.Role == api.RoleCoordinator {
		return nil
	}
	err := c.DB.Update(func(tx *store.Tx) {
		if known, found := invitedUsers.Get(tx, strings.ToLower(user.Name)); found {
			if known != user.Name {
				refusal = rpc.Errorf(rpc.Conflict, "there is already a user %q; invite them by that name, or choose another", known)
			}
			return
		}
		for _, known := range invitedUsers.From(tx, "") {
			if token.TagOf(known) == token.TagOf(user.Name) {
				refusal = rpc.Errorf(rpc.Conflict, "--mine could not tell %q from the user %q, since their tags have the same hash; choose another name", user.Name, known)
				return
			}
		}
		invitedUsers.Put(tx, strings.ToLower(user.Name), user.Name)
	})
	return cmp.Or(err, refusal)
}

// Revoke ends a user's tickets, breakpoints and holds, or the hosts' tickets that have a label.
func (c *Service) Revoke(ctx context.Context, owner api.User) (api.Revocation, error) {
	result := api.Revocation{Hosts: []string{}}
	if err := access.CheckHolder(owner); err != nil {
		return result, err
	}
	for _, link := range c.Hosts.Connected() {
		if owner.Role == api.RoleHost && strings.EqualFold(link.Ticket.Name, owner.Name) {
			result.Hosts = append(result.Hosts, link.Name)
		}
	}
	slices.Sort(result.Hosts)
	detail := owner.Name
	if owner.Role == api.RoleHost {
		detail = strings.TrimSpace("host tickets " + owner.Name)
	}
	user := access.CallerOf(ctx).Name
	c.Roster.Change(func(orders *hostapi.Orders) { c.Tickets.Revoke(owner, orders) }, access.AppendAudit(user, "revoke", detail))
	c.DB.Settle()
	if err := c.DB.Trouble(); err != nil {
		slog.Error("the audit log may lack an entry", "user", user, "action", "revoke", "detail", detail, "error", err)
	}
	var doubt error
	if owner.Role != api.RoleHost {
		// This also takes the breakpoints that do not name their ticket, and waits for the fleet to run.
		c.Pauses.Evict(ctx, floor.Evict{Why: access.RevokedNote, Match: func(who floor.Holder) bool { return strings.EqualFold(who.User, owner.Name) }})
		result.Warning, doubt = c.doubtName(owner.Name)
	}
	c.Hosts.AwaitApplied(ctx, c.Orders.Get().Version)
	isOnHost := slices.ContainsFunc(c.Hosts.Connected(), func(link *hosts.Link) bool { return !link.IsSilent() })
	isWithKey := maps.Equal(c.Tickets.Issuer.Revocations(), c.Orders.Get().Revocations)
	if trouble := c.DB.Trouble(); trouble != nil && !isOnHost && !isWithKey {
		return result, fmt.Errorf("the tickets have ended, but may work again after a restart, since no host has that on its disk; revoke them again once there is room: %w", trouble)
	}
	return result, doubt
}

// doubtName keeps a mistyped name from passing for the user who was meant. A
// name that is not known may still have tickets, from before a disk was lost.
func (c *Service) doubtName(name string) (warning string, err error) {
	known, err := store.Read(c.DB, func(tx *store.Tx) (names []string) {
		for folded := range invitedUsers.From(tx, "") {
			names = append(names, folded)
		}
		return names
	})
	if err != nil || slices.Contains(known, strings.ToLower(name)) {
		return "", err
	}
	if nearest, edits := suggest.Nearest(strings.ToLower(name), known); nearest != "" && breakpoints.LooksMistyped(name, nearest, edits) {
		return "", rpc.Errorf(rpc.NotFound, "no invitation of %q is on record; did you mean %q? Only tickets named %[1]q have been ended", name, nearest)
	}
	return fmt.Sprintf("no invitation of %q is on record; `lull audit` shows who was invited", name), nil
}

func (c *Service) CatchUp(ctx context.Context, request api.CatchUpRequest) (api.None, error) {
	c.Clock.CatchUp(request.On)
	detail := "off"
	if request.On {
		detail = "on"
	}
	c.Audit.Note(access.CallerOf(ctx).Name, "catch-up", detail)
	return api.None{}, nil
}
