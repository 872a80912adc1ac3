package lend

import (
	"context"
	"errors"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot/dump"
	"lull.example/lull/internal/target"
)

func (a *Copies) GetDump(_ context.Context, name string) (image.Image, error) {
	if p := a.glances.previewOf(name); p != nil {
		return p.Image, nil
	}
	c, _, err := a.leases.renew(name)
	if err != nil {
		return image.Image{}, err
	}
	return c.Finish(), nil
}

func (a *Copies) LookAhead(_ context.Context, name string) (hostapi.View, error) {
	if p := a.glances.previewOf(name); p != nil {
		return hostapi.View{Memory: p.ahead}, nil
	}
	_, ahead, err := a.leases.renew(name)
	return hostapi.View{Memory: ahead}, err
}

// Read reads a copy if the request names one, and otherwise the frozen member.
func (a *Copies) Read(ctx context.Context, request hostapi.ReadRequest) (target.Excerpt, error) {
	if request.Copy == "" {
		return a.Lender.Read(ctx, request)
	}
	if p := a.glances.previewOf(request.Copy); p != nil {
		found, err := excerpt(p, request)
		if p.CheckFork() == nil { // or else the fork has been copied meanwhile, or is lost
			return found, err
		}
	}
	c, _, err := a.leases.renew(request.Copy)
	if err != nil {
		return target.Excerpt{}, err
	}
	found, err := excerpt(c, request)
	if errors.Is(err, dump.ErrClosed) {
		err = errCopyGone
	}
	return found, err
}

func (a *Copies) RenewDump(_ context.Context, name string) (api.None, error) {
	if g := a.glances.use(name); g != nil {
		a.glances.release(g.glimpse)
		return api.None{}, nil
	}
	_, _, err := a.leases.renew(name)
	return api.None{}, err
}

func (a *Copies) DropDump(_ context.Context, name string) (api.None, error) {
	a.glances.drop(name)
	a.leases.drop(name)
	return api.None{}, nil
}

// HasCopies reports whether a copy or a fork has yet to be fetched.
func (a *Copies) HasCopies() bool {
	a.glances.mu.Lock()
	forks := len(a.glances.byName) // first, since a fork becomes a copy
	a.glances.mu.Unlock()
	a.leases.mu.Lock()
	defer a.leases.mu.Unlock()
	return forks > 0 || len(a.leases.byName) > 0 && a.isAsked.Load()
}
