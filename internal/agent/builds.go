package agent

import (
	"context"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hitlog"
	"lull.example/lull/internal/hostapi"
)

// A process may end just after it is copied, and the copy cannot be read without its binary.

func (a *agent) keepBuildOf(incarnation uint64) {
	if m := a.members.Find(func(m *members.Member) bool { return m.Incarnation == incarnation }); m != nil && m.Local != nil {
		a.binaries.KeepSoon(m.Local)
	}
}

func (a *agent) copyCaller(ctx context.Context, request hostapi.CopyRequest) (hostapi.Copied, error) {
	if !request.HasBuild {
		a.keepBuildOf(uint64(request.Link.Incarnation))
	}
	return a.hits.copyCaller(ctx, request)
}

func (a *agent) dump(ctx context.Context, request hostapi.DumpRequest) (hostapi.Dumped, error) {
	if !request.HasBuild {
		a.keepBuildOf(request.Incarnation)
	}
	return a.keeping.Dump(ctx, request)
}

func (a *agent) glance(ctx context.Context, request hostapi.DumpRequest) (hostapi.Glanced, error) {
	if !request.HasBuild {
		a.keepBuildOf(request.Incarnation)
	}
	return a.keeping.Glance(ctx, request)
}

func (a *agent) neededBuilds() ([]string, error) { return store.Read(a.db, hitlog.Builds) }
