package agent

import (
	"context"
	"errors"

	"lull.example/lull/internal/agent/governor"
	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

func (a *host) partOf(m *members.Member, copied *image.Image) image.Part {
	part := copied.Part()
	part.Incarnation, part.Process, part.Group, part.Host = m.Incarnation, m.Name, m.Group, a.uplink.HostName()
	return part
}

func (a *hitService) copyCaller(_ context.Context, request hostapi.CopyRequest) (hostapi.Copied, error) {
	return members.Read(&a.members, uint64(request.Link.Incarnation), func(m *members.Member) (reply hostapi.Copied, _ error) {
		if request.Stop == "" {
			intent, _ := a.orders.Intent(request.Breakpoint)
			reply.Wait = a.governor.Serve(governor.Key{Breakpoint: request.Breakpoint, Revision: intent.Revision, Owner: intent.Owner}, m.PID)
		}
		moment, frozen := uint64(0), false
		if request.Stop != "" {
			moment, frozen = a.pauses.MomentSoon(m)
		}
		if frozen {
			a.arming.AwaitRoots(m)
		}
		switch copied, err := m.CopyCaller(request.Link, copier.Options{Size: request.Size, Frozen: frozen}); {
		case proc.IsDumpingCore(m.PID):
			return reply, trap.ErrExited
		case err == nil:
			reply.Part, reply.Waiting = a.partOf(m, copied), hostapi.WorkOf(m.Incarnation, copied.Chain)
			if frozen && m.Local.IsAsAt(moment) {
				reply.View = &hostapi.View{Identity: m.Local.IdentityNow(), Moment: moment, Parked: m.Local.Parked()}
			}
		case m.Local.Exited():
			return reply, trap.ErrExited
		case errors.Is(err, token.ErrReturned) && request.Stop != "" && !frozen: // the pause may have lapsed, and the reply have come since
			reply.Part.Gap = string(api.GapTooLate)
		case members.GapOf(err) != "":
			reply.Part.Gap = string(members.GapOf(err))
		default:
			return reply, err
		}
		return reply, nil
	})
}
