package agent

import (
	"context"
	"errors"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/inject/trap"
	"lull.example/lull/internal/token"
)

// prepareCopier lets a member be copied. The first image, or a breakpoint, then finds its runtime's tables.
func (m *member) prepareCopier() {
	m.copier = sync.OnceValues(func() (*copier.Process, error) { return copier.Open(m.PID, m.local) })
}

func (m *member) copyHit(hit trap.Hit, options copier.Options) (*image.Image, error) {
	p, err := m.copier()
	if err != nil {
		return nil, err
	}
	return p.Hit(hit, options)
}

func (a *agent) partOf(m *member, copied *image.Image) image.Part {
	return image.Part{
		Caller: copied.Chain.Token.Caller, Above: copied.Chain.Token.Above,
		Incarnation: m.Incarnation, Process: m.Name, Group: m.Group, Host: a.uplink.hostName(),
		Build: copied.Build, Image: copied.Pack(), Running: copied.Running,
	}
}

func (a *agent) copyCaller(_ context.Context, request hostapi.CopyRequest) (hostapi.Copied, error) {
	return reading(a, uint64(request.Link.Incarnation), func(m *member) (reply hostapi.Copied, _ error) {
		p, err := m.copier()
		if err != nil {
			return reply, err
		}
		if request.Stop == "" {
			reply.Wait = a.governor.Serve(request.Breakpoint, m.PID)
		}
		switch copied, err := p.Link(request.Link, copier.Options{Size: request.Size, Frozen: request.Stop != "" && a.stopsSoon(m)}); {
		case err == nil:
			reply.Part = a.partOf(m, copied)
		case m.local.Exited():
			return reply, trap.ErrExited
		case errors.Is(err, token.ErrReturned), errors.Is(err, copier.ErrMoved):
			reply.Part.Gap = string(api.GapReturned)
		case errors.Is(err, token.ErrShared), errors.Is(err, token.ErrNotWoven):
			reply.Part.Gap = string(api.GapUntraced)
		default:
			return reply, err
		}
		return reply, nil
	})
}

// rootsPatience is how long setting a breakpoint waits for the roots of its possible callers.
const rootsPatience = 200 * time.Millisecond

// prepareImages readies members for the first hit, since any of them may turn up in its stack.
// Until its build has roots, a member is copied without types.
func (a *agent) prepareImages(members ...*member) (await func()) {
	ctx, cancel := context.WithTimeout(a.ctx, rootsPatience)
	go func() {
		defer cancel()
		a.preparing.Lock()
		defer a.preparing.Unlock()
		for _, m := range members {
			if m.local == nil {
				continue
			}
			if p, err := m.copier(); err == nil && !p.HasRoots() {
				if roots, err := call(a.ctx, &a.uplink, hostapi.GetRoots, m.Process); err == nil {
					p.SetRoots(roots)
				}
			}
		}
	}()
	return func() { <-ctx.Done() }
}
