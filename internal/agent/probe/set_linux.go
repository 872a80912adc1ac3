package probe

import (
	"context"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/base/proc"
)

// A Set answers the probes of a host's services, each for as long as it lives. It is safe for concurrent use.
type Set struct {
	ctx      context.Context
	dir      string // for the last answers
	isPaused func() bool
	services sync.Map // of proc.ID
}

// NewSet returns one that lasts until ctx ends.
func NewSet(ctx context.Context, dir string, isPaused func() bool) *Set {
	return &Set{ctx: ctx, dir: dir, isPaused: isPaused}
}

// Answer answers a new service's probes, or says why it cannot. The service counts as paused until release is called.
func (s *Set) Answer(service proc.ID, probes []string) (release func(), _ error) {
	var released atomic.Bool
	isPaused := func() bool { return !released.Load() || s.isPaused() }
	return func() { released.Store(true) }, s.forEach(service, probes, func(ctx context.Context, spec Spec) error {
		return Serve(ctx, spec, isPaused)
	})
}

// Adopt takes over the probes that the last agent answered.
func (s *Set) Adopt(service proc.ID, probes []string, warn func(error)) {
	err := s.forEach(service, probes, func(ctx context.Context, spec Spec) error {
		TakeOver(ctx, spec, s.isPaused, warn)
		return nil
	})
	if err != nil {
		warn(err)
	}
}

// forEach calls serve with a context that lasts as long as the service, unless one call fails.
func (s *Set) forEach(service proc.ID, probes []string, serve func(context.Context, Spec) error) error {
	if len(probes) == 0 {
		return nil
	}
	if _, already := s.services.LoadOrStore(service, nil); already { // a launch can be admitted twice
		return nil
	}
	ctx, exited := context.WithCancel(s.ctx)
	err := proc.Watch(ctx, service, exited)
	for i := 0; err == nil && i < len(probes); i++ {
		var spec Spec
		if spec, err = Parse(probes[i]); err == nil {
			spec.Memo = filepath.Join(s.dir, "probe-"+url.PathEscape(spec.Listen))
			err = permit(service, spec)
		}
		if err == nil {
			spec.dialer, err = dialerFor(service, spec)
		}
		if err == nil {
			err = serve(ctx, spec)
		}
	}
	if err != nil {
		exited()
		s.services.Delete(service) // at once, since the caller may try again
		return err
	}
	context.AfterFunc(ctx, func() { s.services.Delete(service) })
	return nil
}
