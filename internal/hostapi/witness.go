package hostapi

import (
	"net/netip"
	"time"

	"lull.example/lull/internal/base/rpc"
)

// Witness makes an agent look for signs of life from a silent host.
var Witness = rpc.NewMethod[WitnessRequest, Testimony]("agent/witness")

// Vitals say where others can look for a host's services once its agent is silent.
type Vitals struct {
	// Page is the clock page, which the agent and every service keep in use.
	Page  string `json:"page"`
	Inode uint64 `json:"inode"`
	// Ports has, by incarnation, a few TCP ports at the agent's address which a process listens on. They can only show that it lives.
	Ports map[uint64][]uint16 `json:"ports,omitempty"`
	Forks bool                `json:"forks,omitempty"` // there are services that the inventory does not list
	// Waits means that the host starts no first service while it is cut off from everyone.
	Waits bool `json:"waits,omitempty"`
	// Footprint is nil until the agent has looked.
	Footprint *Footprint `json:"footprint,omitempty"`
}

// WitnessRequest describes the silent host.
type WitnessRequest struct {
	Machine string         `json:"machine"` // of its Site
	Page    string         `json:"page"`
	Inode   uint64         `json:"inode"`
	Agent   netip.AddrPort `json:"agent"`
	Ports   []uint16       `json:"ports,omitempty"` // of its services, at the agent's address
	// AddressReused says that another host has its address now, so whatever answers there is not the silent one.
	AddressReused bool `json:"address_reused,omitempty"`
	// Unheard is the time since the host's last report. If it has asked the witness's leave to start a service since, that report is out of date.
	Unheard time.Duration `json:"unheard"`
	// Patience, if it is set, asks only whether the host's kernel can be reached, and says how long each try may take.
	Patience time.Duration `json:"patience,omitempty"`
	Pods     []netip.Addr  `json:"pods,omitempty"` // as in its Fence
}

// A Testimony is what a witness found.
type Testimony string

// The first two are certain, and come only from an agent on the same machine.
const (
	PageInUse  Testimony = "page in use"
	PageUnused Testimony = "page unused"

	AgentAnswers   Testimony = "agent answers"
	ServiceAnswers Testimony = "service answers" // or one of the witness's own services is in touch with it
	AllRefuse      Testimony = "all refuse"
	NoneAnswers    Testimony = "none answers"
	SomeRefuse     Testimony = "some refuse" // and the rest do not answer
)

// MayServe reports whether the host had services, or would start one with nobody's leave.
func (i Inventory) MayServe() bool {
	return len(i.Processes) > 0 || i.Vitals == nil || i.Vitals.Forks || !i.Vitals.Waits
}

// Ports returns those of Vitals, for the processes that are listed.
func (i Inventory) Ports() (ports []uint16) {
	for _, process := range i.Processes {
		if i.Vitals != nil {
			ports = append(ports, i.Vitals.Ports[process.Incarnation]...)
		}
	}
	return ports
}

// Dismiss comes before the host with an id is dropped on its platform's word. For a while, the callee lets
// that host start no service. It returns the Boot of that host's last Question.
var Dismiss = rpc.NewMethod[int, Boot]("agent/dismiss")
