// Package catalog lists Fernhill's service groups. The planner and the services
// both read it, so they agree on who exists and who speaks what.
package catalog

import "slices"

// A Protocol is how a group is called.
type Protocol int

// The protocols.
const (
	GRPC Protocol = iota
	HTTP
)

// The groups that are not API or pricing services.
const (
	Metadata   = "metadata"
	Ledger     = "ledger"
	Store      = "store"
	Load       = "load"
	Autoscaler = "autoscaler"
	Surveyor   = "surveyor"
	Customers  = "customers"
	Deliveries = "deliveries"
	Queue      = "queue"
	Notifier   = "notifier"
)

// A Group is a set of interchangeable API or pricing processes.
type Group struct {
	Name     string
	Protocol Protocol
	Weight   int    // its share of a large fleet's processes
	Parent   string // the group whose lookups consult it
}

// Required is how many of Groups every fleet has. Larger fleets take more, in order.
const Required = 13

// Groups are the API and pricing groups.
var Groups = []Group{
	// The freight route passes through these ten, in this order.
	{"gateway", HTTP, 70, ""},
	{"orders", GRPC, 18, ""},
	{"checkout", HTTP, 6, ""},
	{"contracts", GRPC, 18, ""},
	{"freight", GRPC, 6, ""},
	{"routing", HTTP, 24, ""},
	{"carriers", GRPC, 24, ""},
	{"customs", GRPC, 6, ""},
	{"tariffs", HTTP, 30, ""},
	{"pricing", GRPC, 40, ""},

	{"quotes", GRPC, 36, ""},
	{"booking", GRPC, 12, ""},
	{"tracking", HTTP, 30, ""},

	{"fuel-pricing", GRPC, 9, "tariffs"},
	{"depots", GRPC, 9, "routing"},
	{"vehicles", GRPC, 9, "carriers"},
	{"accounts", HTTP, 9, "contracts"},
	{"zone-pricing", GRPC, 9, "tariffs"},
	{"addresses", HTTP, 9, "routing"},
	{"drivers", GRPC, 9, "carriers"},
	{"invoices", GRPC, 9, "contracts"},
	{"peak-pricing", HTTP, 9, "tariffs"},
	{"maps", GRPC, 9, "routing"},
	{"schedules", HTTP, 9, "carriers"},
	{"credit", GRPC, 9, "contracts"},
	{"duty-pricing", GRPC, 9, "tariffs"},
	{"weather", HTTP, 9, "routing"},
	{"scans", GRPC, 9, "carriers"},
	{"loyalty", GRPC, 9, "contracts"},
	{"cover-pricing", GRPC, 9, "tariffs"},
	{"ferries", GRPC, 9, "routing"},
	{"lockers", HTTP, 9, "carriers"},
	{"claims", GRPC, 9, "contracts"},
	{"return-pricing", HTTP, 9, "tariffs"},
	{"tolls", GRPC, 9, "routing"},
	{"capacity", GRPC, 9, "carriers"},
	{"notices", HTTP, 9, "contracts"},
	{"currencies", GRPC, 9, "tariffs"},
	{"holidays", GRPC, 9, "routing"},
	{"labels", GRPC, 9, "carriers"},
}

// Find returns the API or pricing group with a name.
func Find(name string) (Group, bool) {
	i := slices.IndexFunc(Groups, func(g Group) bool { return g.Name == name })
	if i < 0 {
		return Group{}, false
	}
	return Groups[i], true
}

// ProtocolOf returns how any group is called. The stores speak gRPC.
func ProtocolOf(name string) Protocol {
	group, _ := Find(name)
	return group.Protocol
}

// Children returns the groups that parent consults in a fleet of the first n groups.
func Children(parent string, n int) []string {
	var names []string
	for _, g := range Groups[:min(n, len(Groups))] {
		if g.Parent == parent {
			names = append(names, g.Name)
		}
	}
	return names
}
