package taking

import (
	"cmp"
	"context"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/image"
	"lull.example/lull/internal/snapshot"
	"lull.example/lull/internal/token"
)

// A snapshot can be read long before it is safe. So its hosts first make images of its stack, from the same forks
// or in the same pause, and those are stored with the hit. A stack that was shown thus outlives a snapshot that is lost.

// stackLinks says which parts of the stack a process is to give with its copy.
func (g *gathering) stackLinks(start hostapi.Start) (links []token.Link) {
	if !g.isReadEarly() {
		return nil
	}
	if start.Incarnation == g.hit.At.Incarnation {
		links = append(links, token.Link{})
	}
	g.walk.mu.Lock()
	defer g.walk.mu.Unlock()
	for _, link := range g.walk.callers {
		if uint64(link.Incarnation) == start.Incarnation {
			links = append(links, link)
		}
	}
	return links
}

// copyCaller gets the part of a paused process that the request passes through again, after its copy was asked for.
func (g *gathering) copyCaller(ctx context.Context, process hosts.Resident, link token.Link) {
	purpose := hostapi.Purpose{Breakpoint: g.hit.Breakpoint, Size: image.StopSize, Stop: g.hit.ID}
	copied, err := hosts.Ask(ctx, hostapi.CopyCaller, process, hostapi.CopyRequest{Purpose: purpose, Link: link, HasBuild: g.Readers.Has(process.Build)})
	if err != nil { // the stack then has a gap
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	copied.Part.Link = link
	g.parts = append(g.parts, copied.Part)
}

// stack puts the parts in order, with the gaps that the moment has. It is nil if the hit's own process gave no image.
func (g *gathering) stack(moment snapshot.Moment) (stack image.Stack) {
	size := 0
	for _, link := range slices.Concat([]token.Link{{}}, moment.Callers) {
		incarnation := cmp.Or(uint64(link.Incarnation), moment.Incarnation)
		member, part := moment.Member(incarnation), image.Part{Link: link}
		if i := slices.IndexFunc(g.parts, func(p image.Part) bool { return p.Link == link }); i >= 0 && member.Gap == "" {
			part = g.parts[i]
		}
		if size += len(part.Image); size > image.MaxStackBytes {
			part.Image = nil
		}
		if part.Image == nil && link.IsZero() {
			return nil
		}
		if part.Image == nil {
			part.Gap = cmp.Or(part.Gap, string(member.Gap), string(api.GapNotKept))
		}
		part.Incarnation, part.Process, part.Group, part.Host = incarnation, member.Process.Name, member.Process.Group, member.Process.Host
		stack = append(stack, part)
	}
	return stack
}

// keepLostCallers gives their parts of the stack to the callers whose copies were lost on their way to the file.
func (t *taking) keepLostCallers(moment *snapshot.Moment) {
	for i := range moment.Members {
		member := &moment.Members[i]
		for _, part := range t.stack {
			if member.Gap != "" && part.Incarnation == member.Process.Incarnation && part.Image != nil && t.Readers.Has(part.Build) {
				member.Stack = append(member.Stack, part)
			}
		}
	}
}

// stackOf returns the stack of a snapshot whose storing is under way or has just ended, or nil.
func (c *Service) stackOf(hit string) image.Stack {
	found, _ := c.stacks.Load(hit)
	stack, _ := found.(image.Stack)
	return stack
}

// forgetStackSoon leaves a slow agent the time to ask for the stack of a snapshot that has failed, or has only one copy.
func (t *taking) forgetStackSoon() {
	if stacks, hit := &t.stacks, t.job.Hit.ID; t.stack != nil {
		time.AfterFunc(hostapi.DumpLife, func() { stacks.Delete(hit) })
	}
}
