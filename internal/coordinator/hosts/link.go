package hosts

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
	"lull.example/lull/internal/segment"
	"lull.example/lull/internal/ticket"
)

// lingerPatience is how long a welcomed agent may take to begin its session.
const lingerPatience = 15 * time.Second

// longSilence is more than a busy host's brief stall.
const longSilence = time.Second

// A Link is one session with one agent. Its exported fields do not change once it is in a Table.
type Link struct {
	ID         int
	Name       string
	PID        int
	Site       hostapi.Site
	Network    string // its boot and its network namespace
	Memory     uint64 // as in its hostapi.JoinRequest
	Advertised bool   // as in its hostapi.JoinRequest
	Ticket     ticket.Claim
	Backups    []string // that the host had as it joined
	Client     *rpc.Client
	Contact    readerapi.Contact // for readers
	Segments   segment.Contact   // for readers and other stores
	Ctx        context.Context   // ends with the session

	address   netip.AddrPort
	machineID string // which outlasts a reboot
	session   string
	cancel    context.CancelFunc
	version   atomic.Uint64                                    // of the orders that the agent has applied
	intents   atomic.Pointer[hostapi.Registry[hostapi.Intent]] // of that version, or else as it joined with them
	peers     atomic.Pointer[hostapi.Registry[hostapi.Member]]
	changed   notify.Signal
	caughtUp  atomic.Bool               // the coordinator has every hit that the agent kept for it
	lingering atomic.Bool               // the agent has made the call whose end ends the session
	silent    atomic.Pointer[time.Time] // since when the clock has not heard its host
	returned  atomic.Pointer[time.Time] // when the session began, or its last long silence ended
	reported  atomic.Pointer[time.Time] // its inventory
	ended     atomic.Pointer[time.Time]
	callBack  atomic.Pointer[callBack] // the latest
	disk      atomic.Value             // what is wrong with it, as a string
	doubt     atomic.Value             // why a silent host is not taken for gone, as a string
	inventory hostapi.Inventory        // guarded by the Table; replaced, never edited
}

// NewLink begins a session, which ends with ctx at the latest.
func NewLink(ctx context.Context, request hostapi.JoinRequest, address netip.AddrPort) *Link {
	l := &Link{
		PID: request.PID, Site: request.Site, Memory: request.Memory, Advertised: request.Advertised, Backups: request.Backups, address: address, session: request.Session,
		machineID: request.Boot.Machine, Network: request.Boot.ID + " " + request.Network,
		Client:   rpc.NewClient(address.String(), request.Fingerprint, request.Session),
		Contact:  readerapi.Contact{Address: address.String(), Fingerprint: request.Fingerprint, Secret: hostapi.ReadSecret(request.Session)},
		Segments: segment.Contact{Address: address.String(), Fingerprint: request.Fingerprint, Secret: hostapi.SegmentSecret(request.Session)},
	}
	l.intents.Store(&request.Orders.Intents)
	l.returned.Store(new(time.Now()))
	l.Ctx, l.cancel = context.WithCancel(ctx)
	context.AfterFunc(l.Ctx, l.Client.Close)
	time.AfterFunc(lingerPatience, func() {
		if !l.lingering.Load() { // its host was lost just after it joined, which nothing else would notice
			l.End()
		}
	})
	return l
}

func (l *Link) has(id int, intent hostapi.Intent) bool {
	theirs, found := l.intents.Load().ByID[id]
	return found && theirs.Revision >= intent.Revision && theirs.Expires.Equal(intent.Expires)
}

// Peers returns the ids on the last roster that the agent is known to have had.
func (l *Link) Peers() []int {
	if roster := l.peers.Load(); roster != nil {
		return roster.IDs()
	}
	return nil
}

// SetRoster notes that the agent has a roster.
func (l *Link) SetRoster(roster hostapi.Registry[hostapi.Member]) { l.peers.Store(&roster) }

// End ends the session.
func (l *Link) End() {
	l.ended.CompareAndSwap(nil, new(time.Now()))
	l.cancel()
	l.changed.Broadcast()
}

// Away is the time since the session ended, or 0.
func (l *Link) Away() time.Duration {
	if ended := l.ended.Load(); ended != nil {
		return max(1, time.Since(*ended))
	}
	return 0
}

// Linger returns when the session is over, and reports whether that is because the agent's call has ended.
func (l *Link) Linger(call context.Context) (lost bool) {
	l.lingering.Store(true)
	if notify.Await(call, l.Ctx.Done()) == nil {
		return false
	}
	l.End()
	return true
}

// Unheard is the time since the agent last reported its inventory.
func (l *Link) Unheard() time.Duration { return time.Since(*l.reported.Load()) }

// Disk says what is wrong with the host's disk, if anything.
func (l *Link) Disk() string {
	problem, _ := l.disk.Load().(string)
	return problem
}

// SetDisk takes in the agent's word on that.
func (l *Link) SetDisk(problem string) { l.disk.Store(problem) }

// Doubt says why the host, if it is silent, is not taken for gone.
func (l *Link) Doubt() string {
	doubt, _ := l.doubt.Load().(string)
	return doubt
}

// SetDoubt takes in the latest inquest's word on that.
func (l *Link) SetDoubt(doubt string) { l.doubt.Store(doubt) }

// SetSilent takes in the clock's word on the host. A nil link has no session to mark.
func (l *Link) SetSilent(silent bool) {
	if l != nil {
		var since *time.Time
		if silent {
			since = new(time.Now())
		} else if l.Absence() >= longSilence {
			l.returned.Store(new(time.Now()))
		}
		l.silent.Store(since)
		l.changed.Broadcast()
	}
}

// IsSilent reports whether the clock does not hear the host, though its session may not have ended.
func (l *Link) IsSilent() bool { return l.silent.Load() != nil }

// Absence is how long the host has been silent or without a session, or 0.
func (l *Link) Absence() time.Duration {
	if since := l.silent.Load(); since != nil {
		return max(time.Since(*since), l.Away())
	}
	return l.Away()
}

// Presence is how long the host has been in this session with no long silence.
func (l *Link) Presence() time.Duration {
	if l.Absence() >= longSilence {
		return 0
	}
	return time.Since(*l.returned.Load())
}
