package lend

import (
	"cmp"

	"lull.example/lull/internal/agent/members"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/image/copier"
	"lull.example/lull/internal/target"
	"lull.example/lull/internal/token"
)

// stackParts copies a member's parts of a snapshot's stack, which are stored ahead of the rest. With no glimpse, the member must be frozen.
// It also returns the memory of the first part, which is what a reader will ask for first.
func stackParts(m *members.Member, in *glimpse, hit *target.Thread, request hostapi.DumpRequest) (parts []image.Part, objects *image.Memory) {
	p, err := m.Copier()
	if err != nil || len(request.StackLinks) == 0 { // the stack then has a gap
		return nil, nil
	}
	if in != nil {
		p = p.In(in.Glance, in.rest)
	}
	for _, link := range request.StackLinks {
		var part image.Part
		if copied, err := copyStart(p, link, hit, request.G); err == nil {
			part, objects = copied.Part(), cmp.Or(objects, &copied.Memory)
		} else {
			part.Gap = string(cmp.Or(members.GapOf(err), api.GapNotKept))
		}
		part.Link = link
		parts = append(parts, part)
	}
	return parts, objects
}

// copyStart copies a request in a process that stands still. It begins at a link, or else at the hit, or else at a goroutine.
func copyStart(p *copier.Process, link token.Link, hit *target.Thread, g uint64) (*image.Image, error) {
	options := copier.Options{Size: image.StopSize, Frozen: true}
	switch {
	case !link.IsZero():
		return p.Link(link, options)
	case hit != nil:
		return p.Thread(*hit, options)
	}
	return p.Goroutine(g, options)
}

// stackParts is that for a glimpse. What a fork gives as it ends may be wrong.
func (g *namedGlimpse) stackParts(request hostapi.DumpRequest) ([]image.Part, *image.Memory) {
	if parts, objects := stackParts(g.member, g.glimpse, g.hit, request); !g.HasLostFork() {
		return parts, objects
	}
	return stackParts(g.member, g.glimpse, g.hit, request) // from the pages that were read beside it
}
