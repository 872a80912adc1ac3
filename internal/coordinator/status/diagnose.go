package status

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
	"lull.example/lull/internal/doctor"
	"lull.example/lull/internal/hostapi"
)

const (
	examinePatience = 10 * time.Second
	// beforePausePatience bounds how long the warning delays a user's first pause.
	beforePausePatience = time.Second
	// slowPath is the round trip from which a host slows the clock while a stopping breakpoint is armed.
	slowPath = 10 * time.Millisecond
)

// Diagnose is `lull doctor`, and the warning before a user's first pause.
func (c *Service) Diagnose(ctx context.Context, request api.DiagnoseRequest) (api.Diagnosis, error) {
	patience := examinePatience
	if request.BeforePause {
		if len(c.Hosts.KnownGroups()) == 0 {
			return api.Diagnosis{}, nil
		}
		if _, warned := c.warned.LoadOrStore(access.CallerOf(ctx).Name, true); warned {
			return api.Diagnosis{}, nil
		}
		patience = beforePausePatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()

	findings, sockets, complete := c.examineHosts(ctx, request)
	if complete { // or a silent host's members would look like outsiders
		findings = append(findings, c.findPeers(ctx, sockets)...)
	}
	if request.BeforePause {
		return api.Diagnosis{Findings: slices.DeleteFunc(findings, func(f api.Finding) bool { return f.Level != api.Warning })}, nil
	}
	findings = append(findings, c.checkPaths(ctx)...)
	findings = append(findings, c.checkLag()...)
	slices.SortStableFunc(findings, func(a, b api.Finding) int { return cmp.Compare(a.Host, b.Host) })
	return api.Diagnosis{Findings: findings}, nil
}

// examineHosts asks every host to check itself, and reports whether all did.
func (c *Service) examineHosts(ctx context.Context, request api.DiagnoseRequest) (findings []api.Finding, sockets []hostapi.Socket, complete bool) {
	links := c.Hosts.Connected()
	answers, errs := make([]hostapi.Examination, len(links)), make([]error, len(links))
	var calls sync.WaitGroup
	for i, link := range links {
		calls.Go(func() { answers[i], errs[i] = hostapi.Examine.Call(ctx, link.Client, request) })
	}
	calls.Wait()
	complete = len(links) >= len(c.Orders.Get().Roster.ByID)
	for i, answer := range answers {
		if errs[i] != nil {
			complete = false
			answer.Findings = []api.Finding{doctor.Findingf(api.Failure, doctor.CheckPath, "the agent did not answer the coordinator: %v; check its --listen and --advertise, and any firewall", errs[i])}
		}
		for _, f := range answer.Findings {
			f.Host = links[i].Name
			findings = append(findings, f)
		}
		sockets = append(sockets, answer.Sockets...)
	}
	return findings, sockets, complete
}

// findPeers looks a second time at connections that seem to leave the fleet. The
// hosts are not read at one instant, so a brief connection may show only one end.
func (c *Service) findPeers(ctx context.Context, sockets []hostapi.Socket) []api.Finding {
	suspects := doctor.Outside(sockets)
	if len(suspects) == 0 {
		return doctor.Peers(nil)
	}
	_, again, complete := c.examineHosts(ctx, api.DiagnoseRequest{BeforePause: true})
	if !complete {
		return nil
	}
	return doctor.Peers(doctor.Lasting(suspects, doctor.Outside(again)))
}

func (c *Service) checkPaths(ctx context.Context) []api.Finding {
	status, _ := c.GetStatus(ctx, api.None{})
	links := map[string]*hosts.Link{}
	for _, link := range c.Hosts.Connected() {
		links[link.Name] = link
	}
	findings := make([]api.Finding, len(status.Hosts))
	var calls sync.WaitGroup
	for i, host := range status.Hosts {
		calls.Go(func() {
			findings[i] = checkPath(ctx, host, links[host.Name])
			findings[i].Host = host.Name
		})
	}
	calls.Wait()
	return findings
}

func checkPath(ctx context.Context, host api.Host, link *hosts.Link) api.Finding {
	say := func(level api.Level, format string, args ...any) api.Finding {
		return doctor.Findingf(level, doctor.CheckPath, format, args...)
	}
	if link == nil {
		return say(api.Failure, "its agent is not connected, so the fleet cannot stop; start it, or run `lull forget %s`", host.Name)
	}
	best := examinePatience
	for range 3 {
		began := time.Now()
		if _, err := hostapi.Ping.Call(ctx, link.Client, api.None{}); err != nil {
			return say(api.Failure, "TCP to %s fails: %v", host.Address, err)
		}
		best = min(best, time.Since(began))
	}
	switch {
	case host.Silent:
		return say(api.Failure, "TCP reaches %s, but the clock's datagrams do not; allow UDP on that port, between all hosts and the coordinator", host.Address)
	case best > slowPath:
		return say(api.Warning, "a round trip to %s takes %.1f ms, which slows the fleet's clock while a stopping breakpoint is armed; use --capture, or move the host closer", host.Address, milliseconds(best))
	}
	return say(api.Fine, "%s, round trip %.1f ms", host.Address, milliseconds(best))
}
