package reach

import (
	"context"
	"fmt"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/hosts"
)

// Unheard says what an answer lacks, if some hosts have not called in this term. The term knows nothing of their processes.
func (c *Service) Unheard() string {
	var names []string
	roster := c.Orders.Get().Roster
	for _, id := range roster.IDs() {
		if c.Hosts.Link(id) == nil {
			names = append(names, roster.ByID[id].Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("any processes on %s are missing, since the leading coordinator has not heard from there", hosts.NameSome(names))
}

// Pick is Hosts.Pick for an answer that must say what it lacks. It leaves out the processes that the caller may not read.
func (c *Service) Pick(ctx context.Context, name, group string) (picked []hosts.Resident, lack string, err error) {
	lack = c.Unheard()
	picked, err = c.Hosts.Pick(name, group)
	if err == nil {
		picked, err = access.Narrow(ctx, picked, func(r hosts.Resident) api.Process { return r.Process })
	}
	switch {
	case err != nil && lack != "":
		return nil, lack, rpc.Errorf(rpc.CodeOf(err), "%v; %s", err, lack)
	case name != "":
		return picked, "", err
	}
	return picked, lack, err
}
