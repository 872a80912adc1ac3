package processes

import (
	"context"
	"os"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/proc"
	"lull.example/lull/internal/doctor"
	"lull.example/lull/internal/hostapi"
)

// Examine is this host's part of `lull doctor`.
func (k *Keeper) Examine(_ context.Context, request api.DiagnoseRequest) (e hostapi.Examination, _ error) {
	if !request.BeforePause {
		e.Findings = doctor.Host(k.config.Users...)
		k.listStrays(map[int]bool{})
		if problem := k.config.Fences.Problem(); problem != "" {
			e.Findings = append(e.Findings, doctor.Findingf(api.Warning, doctor.CheckPermissions,
				"%s, so the fleet cannot fence a lost host, and that would turn stops off; fences need agents that are root or have CAP_NET_ADMIN, "+
					"nftables, and services in their agent's network or in pods; or else give the coordinators --gone-check", problem))
		}
	}
	groups := map[int]string{os.Getpid(): ""}
	programs := map[string]bool{}
	var notGo []int
	for _, m := range k.config.Members.Living() {
		if m.Note == strayNote {
			e.Findings = append(e.Findings, doctor.Findingf(api.Warning, doctor.CheckClock, "%s (pid %d, %s) runs %s", m.Name, m.PID, m.Executable, m.Note))
			continue
		}
		if m.Severed {
			e.Findings = append(e.Findings, doctor.Findingf(api.Failure, doctor.CheckClock, "%s (pid %d): %s", m.Name, m.PID, m.Note))
		} else if warning := m.Describe().Warning; warning != "" {
			e.Findings = append(e.Findings, doctor.Findingf(api.Warning, doctor.CheckClock, "%s (pid %d): %s", m.Name, m.PID, warning))
		} else if err := proc.CheckMemory(m.PID); err != nil && m.ID.Alive() {
			e.Findings = append(e.Findings, doctor.Findingf(api.Warning, doctor.CheckPermissions,
				"%s (pid %d) is paused with SIGSTOP if at all, and the programs that it runs are on real time: %v", m.Name, m.PID, err))
			continue
		}
		if groups[m.PID] = m.Group; m.NotGo {
			notGo = append(notGo, m.PID)
		}
		if !request.BeforePause && !m.NotGo && !programs[m.Executable] {
			if f := doctor.Binary(proc.Path(m.PID, "exe"), m.Executable); m.ID.Alive() {
				e.Findings, programs[m.Executable] = append(e.Findings, f), true
			}
		}
	}
	for _, pid := range k.forks(k.config.Members.LivingPids()) {
		f, _ := k.launcher.Gate.FamilyOf(pid) // with no group, its sockets still count as the fleet's
		groups[pid], notGo = f.Group, append(notGo, pid)
	}
	var err error
	if e.Sockets, err = doctor.Sockets(groups, notGo...); err != nil {
		e.Findings = append(e.Findings, doctor.Findingf(api.Warning, doctor.CheckPermissions,
			"cannot %v; its connections may time out in a long pause, and show as outside the fleet; give the agent CAP_SYS_PTRACE", err))
	}
	return e, nil
}
