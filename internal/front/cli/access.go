package cli

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/home"
	"lull.example/lull/internal/kube/login"
	"lull.example/lull/internal/ticket"
)

func accessCommands() []*cobra.Command {
	return []*cobra.Command{inviteCommand(), loginCommand(), tunnelCommand(), revokeCommand(), masksCommand(), forgetCommand(), catchUpCommand(), auditCommand(), backupCommand(), recoverCommand()}
}

func inviteCommand() *cobra.Command {
	var request api.InviteRequest
	cmd := &cobra.Command{Use: "invite --host | --user NAME | --coordinator", Short: "Print a ticket that lets a host, a user or a coordinator into the fleet"}
	host := cmd.Flags().Bool("host", false, "make a ticket for agents")
	cmd.Flags().StringVar(&request.Name, "user", "", "make a ticket for the user with this `name`")
	role := cmd.Flags().String("role", string(api.RoleDebug), "what the user may do: look, snapshot, debug or admin")
	cmd.Flags().StringVar(&request.Address, "address", "", "the `host:port` at which the ticket's holder reaches the coordinator")
	label := cmd.Flags().String("label", "", "with --host, a `word` by which to revoke these tickets and no others")
	coordinator := cmd.Flags().Bool("coordinator", false, "make a ticket for another coordinator; it yields the fleet's key, and cannot be revoked")
	groups := cmd.Flags().String("groups", "", "let the user break in and read only the groups in this `list`, as in pricing,cart")
	cmd.MarkFlagsMutuallyExclusive("coordinator", "host", "groups")
	cmd.MarkFlagsMutuallyExclusive("coordinator", "host", "role")
	cmd.MarkFlagsMutuallyExclusive("coordinator", "user", "label")
	return reporting(cmd, func(in *invocation) (invitation api.Invitation, err error) {
		request.Role = api.Role(*role)
		switch {
		case *coordinator:
			request.Role = api.RoleCoordinator
		case *host == (request.Name != ""):
			return invitation, usageError(cmd, "give either --host or --user, or --coordinator")
		case *host:
			request.User = api.User{Role: api.RoleHost, Name: *label}
		case !request.Role.IsUsers():
			return invitation, usageError(cmd, "there is no role %q; use snapshot, look, debug or admin", *role)
		}
		if cmd.Flags().Changed("groups") {
			if request.Groups, err = api.ParseGroups(*groups); err != nil {
				return invitation, usageError(cmd, "%v", err)
			}
		}
		awaitFleet(in.ctx)
		fleet, err := in.client()
		if err != nil {
			return invitation, err
		}
		return ticket.Invite(in.ctx, fleet, request)
	}, func(in *invocation, invitation api.Invitation) { in.out.Linef("%s", invitation.Ticket) })
}

func loginCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "login TICKET | --kubernetes", Short: "Make this home a user's client", Args: takes(0, 1)}
	kubernetes := cmd.Flags().Bool("kubernetes", false, "get a ticket from the cluster of kubectl's current context")
	return reporting(cmd, func(in *invocation) (user api.User, err error) {
		if *kubernetes == (len(in.args) == 1) {
			return user, usageError(cmd, "give either a ticket or --kubernetes")
		}
		h, err := home.Find()
		if err != nil {
			return user, err
		}
		var t ticket.Ticket
		var cluster *login.Cluster
		if *kubernetes {
			t, cluster, err = login.AskForTicket(in.ctx)
			rpc.Tunnel = cluster.Tunnel
		} else {
			t, err = ticket.Parse(in.args[0])
			rpc.Tunnel = nil
		}
		if err != nil {
			return user, err
		}
		var coordinators atomic.Pointer[[]string]
		in.connection = rpc.NewGroupClient(t.Addresses(), h.Coordinators(t.Coordinator), t.Coordinator, t.Secret, func(all []string) { coordinators.Store(&all) })
		if user, err = call(in, api.WhoAmI, api.None{}); err != nil {
			return user, fmt.Errorf("not logged in: %w", err)
		}
		if user.Role == api.RoleHost {
			return user, errors.New("that is a host's ticket, for `lull agent --join`; ask for one made by `lull invite --user NAME`")
		}
		if all := coordinators.Load(); all != nil {
			h.RememberCoordinators(t.Coordinator, *all)
		}
		if old, err := h.Ticket(); err == nil && old.Role() == api.RoleAdmin && user.Role != api.RoleAdmin {
			render.New(cmd.ErrOrStderr(), false).Warnf("Note: this replaces an administrator's ticket in %s. A coordinator writes one in its own home whenever it starts. For two logins, set %s.", h, home.Variable)
		}
		return user, errors.Join(login.Remember(h, cluster), h.Login(t))
	}, func(in *invocation, user api.User) {
		in.out.Linef("Logged in to %s as %s, with the role %s.", in.connection.Address(), user.Name, user.Role)
		if user.Groups != "" {
			in.out.Linef("Your ticket is only for the groups %s.", user.Groups)
		}
	})
}

func revokeCommand() *cobra.Command {
	var request api.User
	cmd := &cobra.Command{Use: "revoke USER | --host", Short: "End every ticket of a user, or hosts' tickets", Args: takes(0, 1)}
	host := cmd.Flags().Bool("host", false, "end the hosts' tickets that have no label")
	label := cmd.Flags().String("label", "", "with --host, end those that were made with this `word` instead")
	return asking(cmd, api.Revoke, &request, func(in *invocation) error {
		switch {
		case *host && len(in.args) == 0:
			request = api.User{Role: api.RoleHost, Name: *label}
		case !*host && len(in.args) == 1 && *label == "":
			request.Name = in.args[0]
		default:
			return usageError(cmd, "give either a user or --host; hosts' tickets go by --label, not by a host's name")
		}
		return nil
	}, func(in *invocation, revoked api.Revocation) {
		switch {
		case !*host:
			in.out.Linef("The tickets of %s no longer work.", request.Name)
			if revoked.Warning != "" {
				in.out.Warnf("Note: %s", revoked.Warning)
			}
		case len(revoked.Hosts) == 0:
			in.out.Linef("Those tickets no longer work. No connected host had one; `lull audit` shows the labels that were given out.")
		default:
			in.out.Linef("Those tickets no longer work, which cuts off %s.", strings.Join(revoked.Hosts, ", "))
			in.out.Linef("Stops are off until each has joined with a new ticket. If its services no longer matter, use `lull forget HOST`.")
		}
	})
}

func forgetCommand() *cobra.Command {
	var request api.NameRequest
	return asking(&cobra.Command{Use: "forget HOST | ADDRESS", Short: "Drop a silent host, so that the fleet can be stopped again, or a coordinator that will not return", Args: takes(1, 1)}, api.Forget, &request,
		func(in *invocation) error { request.Name = in.args[0]; return nil },
		func(in *invocation, _ api.None) {
			if request.Name == api.EarlierKey {
				in.out.Linef("Deleted the backups of earlier keys.")
			} else if strings.Contains(request.Name, ":") {
				in.out.Linef("Forgot the coordinator at %s.", request.Name)
			} else {
				in.out.Linef("Forgot host %s.", request.Name)
			}
		})
}

func catchUpCommand() *cobra.Command {
	var request api.CatchUpRequest
	cmd := &cobra.Command{Use: "catch-up", Short: "Run the fleet's clock slightly fast until it meets real time"}
	stop := cmd.Flags().Bool("stop", false, "stop catching up")
	return asking(cmd, api.CatchUp, &request,
		func(*invocation) error { request.On = !*stop; return nil },
		func(in *invocation, _ api.None) {
			if request.On {
				in.out.Linef("The fleet's clock is catching up; `lull status` shows how far behind it is.")
			} else {
				in.out.Linef("The fleet's clock no longer catches up.")
			}
		})
}

func auditCommand() *cobra.Command {
	var request api.AuditRequest
	cmd := &cobra.Command{Use: "audit", Short: "Show who paused, resumed or changed what"}
	cmd.Flags().IntVar(&request.Latest, "last", 100, "how many entries to show")
	return reporting(cmd, func(in *invocation) (log api.AuditLog, err error) {
		log, err = call(in, api.GetAudit, request)
		for err == nil && log.Next != 0 {
			var page api.AuditLog
			page, err = call(in, api.GetAudit, api.AuditRequest{After: log.Next})
			log = api.AuditLog{Entries: append(log.Entries, page.Entries...), Next: page.Next}
		}
		if request.Latest > 0 { // some may have come meanwhile
			log.Entries = log.Entries[max(0, len(log.Entries)-request.Latest):]
		}
		return log, err
	}, func(in *invocation, log api.AuditLog) { in.out.Audit(log.Entries) })
}
