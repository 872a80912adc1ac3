package hostapi

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/hitcount"
	"lull.example/lull/internal/horizon"
	"lull.example/lull/internal/token"
)

// Orders are what the coordinator has decided. Every agent keeps a copy on disk.
type Orders struct {
	// Fleet tells these orders from another fleet's, whose ids mean something else.
	Fleet string `json:"fleet"`
	// TagKey hides tags on the wire. Like Fleet, it outlives a coordinator's identity.
	TagKey  token.TagKey     `json:"tag_key,omitzero"`
	Intents Registry[Intent] `json:"intents"`
	Roster  Registry[Member] `json:"roster"`
	// Revocations has, for each user, the lowest serial that their tickets may have. It only rises.
	Revocations map[string]int `json:"revocations,omitempty"`
	// Changed rises with each change, and follows real time, in ms.
	Changed int64 `json:"changed,omitempty"`
	// Commit is the coordinator's latest when it sent them. In its own copy only the era counts.
	Commit Commit `json:"commit,omitzero"`
}

// A Commit names a change of the coordinator's state. A coordinator that lacks one which a host has seen has an old disk.
type Commit struct {
	Era   int64  `json:"era,omitempty"` // when the state was last restored or recovered, in ms
	Term  uint64 `json:"term"`
	Count uint64 `json:"count"`
}

// An Intent is a breakpoint, as every present and future member must arm it.
type Intent struct {
	api.BreakpointSpec
	Owner    string    `json:"owner"`
	Session  string    `json:"session,omitempty"` // it ends with this prompt or editor
	Expires  time.Time `json:"expires"`
	File     string    `json:"file,omitempty"`
	Line     int       `json:"line,omitempty"`
	Function string    `json:"function,omitempty"`
	// Statement says what the location meant in the first builds that had it, so that it means the same in later ones.
	Statement string `json:"statement,omitempty"`
	// Revision rises with each change by a user. It follows real time, so that a change
	// which a coordinator made with an old disk still wins over earlier ones that it had lost.
	Revision int64 `json:"revision,omitempty"`
	// Ticket is one more than the serial of the ticket that set it, or 0 if an earlier release did.
	Ticket int `json:"ticket,omitempty"`
	// Pick is what requests carry in place of its Header, Query and Baggage.
	Pick token.Pick `json:"pick,omitempty"`
	// Wait is the fleet's SnapshotWait when it was set, or 0.
	Wait time.Duration `json:"wait,omitempty"`
	// AddedPause says that the coordinator has set Pause, which its user had not asked for.
	AddedPause bool `json:"added_pause,omitempty"`
	// Spent says that it has had all its hits, and is only Disabled in case one of their snapshots is lost before it is stored.
	Spent bool `json:"spent,omitempty"`
	// StaysDisabled says that its owner had disabled it before it was Spent.
	StaysDisabled bool `json:"stays_disabled,omitempty"`
	// Uncounted is how many hits have been taken off its count, because they failed a later condition.
	Uncounted uint64 `json:"uncounted,omitempty"`
}

// HitTest returns the test of its count, which may differ in each Revision.
func (i Intent) HitTest() hitcount.Test {
	test, _ := hitcount.Parse(i.HitCondition, i.Times) // the coordinator has checked it
	test.Numbered = i.Numbered
	return test
}

// WhyUnwanted says why a stop or a snapshot that came under an earlier Revision is none under this one, or is empty.
func (i Intent) WhyUnwanted(hit api.Hit) string {
	switch {
	case i.Disabled:
		return "its breakpoint had been disabled"
	case i.Log != "":
		return "its breakpoint had become a logpoint"
	case i.Condition != "" && hit.Condition != i.Condition:
		return "its breakpoint's condition was being changed"
	case i.Numbered && hit.Number > 0 && !i.HitTest().Met(uint64(hit.Number)):
		return "it came before its breakpoint's new hit count, and does not meet it"
	}
	return ""
}

// IsBudgeted reports whether its pauses come out of the fleet's budget, since nobody who may hold the fleet has chosen them.
func (i Intent) IsBudgeted() bool { return i.Pause && (i.Rationed || i.AddedPause) && !i.AlwaysReady }

// IsAside reports whether it has had all its hits, and yet stands.
func (i Intent) IsAside() bool { return i.Spent || i.Idle }

// WithSpent puts a breakpoint aside, or brings it back as its owner left it.
func (i Intent) WithSpent(isSpent bool) Intent {
	if i.Stays {
		i.Idle = isSpent
		return i
	}
	byOwner := i.Disabled && (!i.Spent || i.StaysDisabled)
	i.Spent, i.Disabled, i.StaysDisabled = isSpent, isSpent || byOwner, isSpent && byOwner
	return i
}

// DefaultSnapshotWait goes with the default tightest timeout, of 100 ms.
const DefaultSnapshotWait = 80 * time.Millisecond

// SnapshotWait is how long a request may wait for its snapshot while the clock runs.
func (i Intent) SnapshotWait() time.Duration { return cmp.Or(i.Wait, DefaultSnapshotWait) }

// ParkLimit is the part of that which its thread may spend at the breakpoint, where it may hold a lock. After that only the reply waits.
func (i Intent) ParkLimit() time.Duration { return i.SnapshotWait() / 2 }

// Covers reports whether the intent is meant for members of a group.
func (i Intent) Covers(group string) bool {
	return i.Group == group || i.Group == api.AnyGroup && i.Within.Allow(group)
}

// Selector picks the requests that the intent is for.
func (i Intent) Selector() (s token.Selector) {
	if i.Mine {
		s.Owner = token.TagOf(i.Owner)
	}
	s.Pick = i.Pick
	s.Trace, _ = token.ParseTrace(i.Trace) // the coordinator has checked it
	return s
}

// A Member is a host that every stop must wait for.
type Member struct {
	Name    string         `json:"name"`
	Address netip.AddrPort `json:"address"`
	Boot    Boot           `json:"boot,omitzero"` // in which it last joined
	// Protocol is the one with which it last joined. The fifth release and earlier stored none.
	Protocol int `json:"protocol,omitempty"`
}

// A Boot is one run of a machine, as the platform that runs it can look it up.
type Boot struct {
	Machine string `json:"machine,omitempty"` // from /etc/machine-id, if there is one
	ID      string `json:"id"`
}

// WithLimitsOf returns the orders with none of another copy's breakpoints or hosts, but such that they admit no
// ticket that it has revoked, and give out no id that it has used. Another fleet's ids mean nothing.
func (o Orders) WithLimitsOf(other Orders) Orders {
	if other.Fleet != o.Fleet {
		return o
	}
	o.Intents, o.Roster = o.Intents.withIDsOf(other.Intents), o.Roster.withIDsOf(other.Roster)
	o.Commit.Era = max(o.Commit.Era, other.Commit.Era)
	return o.WithRevocations(other.Revocations)
}

// WithRevocations returns the orders with some more.
func (o Orders) WithRevocations(more map[string]int) Orders {
	revocations := make(map[string]int)
	maps.Copy(revocations, o.Revocations)
	for user, count := range more {
		revocations[user] = max(revocations[user], count)
	}
	o.Revocations = revocations
	return o
}

func (r Registry[V]) withIDsOf(other Registry[V]) Registry[V] {
	r.LastID, r.Apart = max(r.LastID, other.LastID), joinSpans(r.Apart, other.Apart)
	return r
}

// MergeIntents returns the later of two copies of one fleet's breakpoints. Each is as it was last changed.
func MergeIntents(own, other Registry[Intent]) Registry[Intent] {
	intents := own.merge(other)
	for id, intent := range intents.ByID {
		if theirs := other.ByID[id]; theirs.Revision > intent.Revision && theirs.Expires.Equal(intent.Expires) {
			intents.ByID[id] = theirs
		}
	}
	return intents
}

// A Registry holds values under ids that are never reused, so an id that is
// missing and that it Knows was removed. Its methods return changed copies.
type Registry[V comparable] struct {
	LastID int       `json:"last_id"`
	ByID   map[int]V `json:"by_id,omitempty"`
	// Apart has the ids that were given out while those after LastID might be taken.
	Apart []Span `json:"apart,omitempty"`
}

// With returns the registry with a value set.
func (r Registry[V]) With(id int, value V) Registry[V] {
	byID := make(map[int]V, len(r.ByID)+1)
	maps.Copy(byID, r.ByID)
	byID[id] = value
	if r.ByID = byID; !r.Knows(id) {
		r.LastID = id
	}
	return r
}

// Without returns the registry with some ids removed.
func (r Registry[V]) Without(ids ...int) Registry[V] {
	r.ByID = maps.Clone(r.ByID)
	for _, id := range ids {
		delete(r.ByID, id)
	}
	return r
}

// IDs returns the ids in rising order.
func (r Registry[V]) IDs() []int { return slices.Sorted(maps.Keys(r.ByID)) }

func (r Registry[V]) merge(other Registry[V]) Registry[V] {
	merged := Registry[V]{max(r.LastID, other.LastID), make(map[int]V), joinSpans(r.Apart, other.Apart)}
	for id, value := range other.ByID {
		if !r.Knows(id) {
			merged.ByID[id] = value
		}
	}
	for id, value := range r.ByID {
		if _, kept := other.ByID[id]; kept || !other.Knows(id) {
			merged.ByID[id] = value
		}
	}
	return merged
}

// Equal reports whether two registries hold the same.
func (r Registry[V]) Equal(other Registry[V]) bool {
	return r.LastID == other.LastID && maps.Equal(r.ByID, other.ByID) && slices.Equal(r.Apart, other.Apart)
}

// OnMachineOf counts the hosts that share a host's IP address, itself included.
func (o Orders) OnMachineOf(name string) int {
	var own netip.Addr
	hosts := map[netip.Addr]int{}
	for _, member := range o.Roster.ByID {
		if hosts[member.Address.Addr()]++; member.Name == name {
			own = member.Address.Addr()
		}
	}
	return hosts[own]
}

// MaxHosts is how many hosts the clock's datagrams can tell apart.
const MaxHosts = math.MaxUint16

// ClockID returns the clock's name for a host. Those go round, while the roster's ids are never used again.
func ClockID(id int) horizon.HostID { return horizon.HostID((id-1)%MaxHosts + 1) }

// HostWith returns the id of the host that has a ClockID, or 0.
func (o Orders) HostWith(clockID horizon.HostID) int {
	for id := int(clockID); id > 0 && id <= o.Roster.LastID; id += MaxHosts {
		if _, found := o.Roster.ByID[id]; found {
			return id
		}
	}
	for _, span := range o.Roster.Apart {
		for id := span.First + (int(clockID)-int(ClockID(span.First))+MaxHosts)%MaxHosts; clockID > 0 && id <= span.Last; id += MaxHosts {
			if _, found := o.Roster.ByID[id]; found {
				return id
			}
		}
	}
	return 0
}

// NextHost returns the id for a new host. The roster must have fewer than MaxHosts.
func (o Orders) NextHost() int {
	id := o.Roster.LastID + 1
	for o.HostWith(ClockID(id)) != 0 {
		id++
	}
	return id
}

// Addresses returns where each host on the roster listens.
func (o Orders) Addresses() map[horizon.HostID]netip.AddrPort {
	addresses := make(map[horizon.HostID]netip.AddrPort, len(o.Roster.ByID))
	for id, member := range o.Roster.ByID {
		addresses[ClockID(id)] = member.Address
	}
	return addresses
}
