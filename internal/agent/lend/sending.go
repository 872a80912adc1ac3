package lend

import (
	"context"
	"strings"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/target"
)

// Readers read a copy on its host until it has been written.

func (a *Copies) GetDump(_ context.Context, name string) (image.Image, error) {
	c, _, err := a.leases.get(name)
	if err != nil {
		return image.Image{}, err
	}
	return c.Image, nil
}

func (a *Copies) LookAhead(_ context.Context, name string) (hostapi.View, error) {
	c, r, err := a.leases.get(name)
	if err != nil {
		return hostapi.View{}, err
	}
	follow := aheadSize
	if r.objects != nil { // which are known, and no guess
		follow /= 8
	}
	view := hostapi.View{Memory: r.lookAhead(c, c, follow), Objects: r.objects}
	if c.Check() != nil { // the reader's next call finds out why
		view.Memory = target.Excerpt{}
	}
	return view, nil
}

// Read reads a copy if the request names one, and otherwise the frozen member.
func (a *Copies) Read(ctx context.Context, request hostapi.ReadRequest) (target.Excerpt, error) {
	if request.Copy == "" {
		return a.Lender.Read(ctx, request)
	}
	c, _, err := a.leases.get(request.Copy)
	if err != nil {
		return target.Excerpt{}, err
	}
	found, err := excerpt(c, request)
	switch {
	case c.Check() == nil:
		return found, err
	case c.fallback != nil:
		return excerpt(c.fallback, request)
	}
	return target.Excerpt{}, errCopyGone
}

func (a *Copies) RenewDump(_ context.Context, name string) (isWriting bool, _ error) {
	if g := a.glances.use(name); g != nil {
		a.glances.release(g.glimpse)
	} else if !a.leases.update(name, func(*lease) {}) {
		return false, errCopyGone
	}
	return time.Since(time.Unix(0, a.wroteAt.Load())) < 2*longestWait, nil
}

func (a *Copies) FreeDump(_ context.Context, name string) (api.None, error) {
	a.leases.free(name)
	return api.None{}, nil
}

func (a *Copies) DropDump(_ context.Context, name string) (api.None, error) {
	a.glances.drop(name)
	a.leases.drop(name)
	return api.None{}, nil
}

// ForAnyLeader begins the name of a fork that was made while no leader answered, and that the next one will be told of.
const ForAnyLeader = "any-"

// FollowLeader ends the copies that were made for an earlier leader, since the new one knows of none.
func (a *Copies) FollowLeader(ledSince int64) {
	if a.ledSince.Swap(ledSince) != ledSince {
		for _, name := range append(a.glances.names(), a.leases.names()...) {
			if !strings.HasPrefix(name, ForAnyLeader) {
				_, _ = a.DropDump(a.ctx, name) // it never fails
			}
		}
	}
}

// HasCopies reports whether a copy or a fork has yet to be stored.
func (a *Copies) HasCopies() bool {
	return len(a.glances.names()) > 0 || len(a.leases.names()) > 0 // in this order, since a fork becomes a copy
}
