package access

import (
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hostapi"
)

// That release refuses a serial below the count at the exact name, and reads nothing else.
func TestARevocationEndsTheSecondReleasesTickets(t *testing.T) {
	const serial = 2
	orders := hostapi.Orders{Revocations: map[string]int{"Eve": serial}}
	new(Tickets).Revoke(api.User{Name: "Eve", Role: api.RoleDebug}, &orders)
	if orders.Revocations["Eve"] <= serial {
		t.Errorf("the counts are %v", orders.Revocations)
	}
}
