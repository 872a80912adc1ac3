package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/base/notify"
)

// A group is servers with one key, of which the leader takes the calls. A client asks all of them who leads,
// and then keeps asking the leader, since one that is stopped or cut off closes no connection.

const (
	// searchLimit is how long a call goes without a leader. It outlasts a few elections.
	searchLimit = 4500 * time.Millisecond
	// leadPeriod is the longest that a server of a group holds back its answer to askLead. A lone one waits for lonePeriod.
	leadPeriod, lonePeriod = 400 * time.Millisecond, time.Minute
	// leadTimeout is how long a leader may be silent before its client looks for another.
	leadTimeout = 3 * leadPeriod
	askPause    = 50 * time.Millisecond
)

// Unsure ends the error of a call that has reached its server, and got no answer.
const Unsure = "this may or may not have taken effect; look before you try again"

// A Lead is what a server says of its group.
type Lead struct {
	Leads     bool     `json:"leads"`
	Term      uint64   `json:"term"` // differs from one spell as the leader to the next
	Addresses []string `json:"addresses"`
	Problem   string   `json:"problem,omitempty"` // why it does not lead; a lone server that is starting gives none
}

func (l Lead) equal(other Lead) bool {
	return l.Leads == other.Leads && l.Term == other.Term && l.Problem == other.Problem && slices.Equal(l.Addresses, other.Addresses)
}

// askLead takes the last answer, and waits a little for another.
var askLead = NewMethod[*Lead, Lead]("lead")

// ServeLead tells who leads. The signal announces changes. A caller whose secret is not known
// is answered as by a plain server, whichever leads, so its next call is refused with the reason.
func ServeLead(mux *http.ServeMux, isKnown func(secret string) bool, changed *notify.Signal, now func() Lead) {
	const limit = 4 << 10
	type knownKey struct{}
	anyone := func(r *http.Request) (context.Context, error) {
		secret, _ := Credentials(r)
		return context.WithValue(r.Context(), knownKey{}, isKnown(secret)), nil
	}
	askLead.Handle(mux, limit, anyone, func(ctx context.Context, last *Lead) (Lead, error) {
		if !ctx.Value(knownKey{}).(bool) {
			return Lead{Leads: true}, nil
		}
		if last != nil {
			period := leadPeriod
			if last.Leads && len(last.Addresses) == 1 {
				period = lonePeriod
			}
			ctx, cancel := context.WithTimeout(ctx, period)
			defer cancel()
			_ = changed.Until(ctx, func() bool { return !now().equal(*last) }) // the same answer shows that it is alive
		}
		return now(), nil
	})
}

type group struct {
	config *tls.Config
	secret string
	given  []string
	learn  func([]string)
	ctx    context.Context // ends when the client is closed
	close  context.CancelFunc

	mu     sync.Mutex
	learnt []string
	lines  map[string]*line
	leader *leader
	// The last search that ran out of time. A command's next call fails with it, and does not wait as long again.
	failure  error
	failedAt time.Time
}

// A leader is a server that has said that it leads.
type leader struct {
	*line
	lead   Lead
	ctx    context.Context // ends, with the cause, once its calls are not worth waiting for
	giveUp context.CancelCauseFunc
}

// NewGroupClient is NewClient for whichever server of a group leads. The given addresses are always tried. Those that
// were learnt earlier are replaced by what the servers say, and learn, if it is set, is told of that.
func NewGroupClient(given, learnt []string, server Fingerprint, secret string, learn func([]string)) *Client {
	c := NewClient(given[0], server, secret)
	c.group = &group{config: c.line.config, secret: secret, given: given, learnt: learnt, learn: learn, lines: map[string]*line{given[0]: c.line}}
	c.group.ctx, c.group.close = context.WithCancel(context.Background())
	return c
}

// call repeats a call for as long as it is known not to have begun.
func (g *group) call(ctx context.Context, message []byte, path string, reply any) error {
	deadline := time.Now().Add(searchLimit)
	for {
		to, err := g.find(ctx, deadline)
		if err != nil {
			return err
		}
		err = to.call(ctx, message, path, reply)
		_, unsent := errors.AsType[unsentError](err)
		if _, isCut := errors.AsType[cutError](err); isCut {
			return Errorf(Unavailable, "%v, so %s", err, Unsure)
		}
		if !unsent && CodeOf(err) != Misdirected {
			return err
		}
		g.drop(to)
		if unsent && g.isLone() {
			return err
		}
		if time.Now().After(deadline) && !g.isLone() {
			return Errorf(Unavailable, "%v", err)
		}
		notify.Sleep(ctx, askPause)
	}
}

func (l *leader) call(ctx context.Context, message []byte, path string, reply any) error {
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	err := l.line.call(limited, message, path, reply)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return context.Cause(l.ctx)
	}
	return err
}

// find returns the leader, and has it watched.
func (g *group) find(ctx context.Context, deadline time.Time) (*leader, error) {
	if known := g.current(); known != nil {
		return known, nil
	}
	g.mu.Lock()
	failure, isRecent := g.failure, time.Since(g.failedAt) < 2*askPause
	g.mu.Unlock()
	if isRecent {
		return nil, failure
	}
	found, err := g.search(ctx, deadline)
	g.mu.Lock()
	defer g.mu.Unlock()
	if err != nil {
		if ctx.Err() == nil && !time.Now().Before(deadline) {
			g.failure, g.failedAt = err, time.Now()
		}
		return nil, err
	}
	if g.leader == nil {
		g.leader = found
		found.ctx, found.giveUp = context.WithCancelCause(context.Background())
		go g.watch(found)
	}
	return g.leader, nil
}

func (g *group) current() *leader {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.leader
}

func (g *group) drop(l *leader) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.leader == l {
		g.leader = nil
	}
}

// watch drops a leader once it no longer is one. If it has only fallen silent, its calls end when another leads, or nobody does.
func (g *group) watch(l *leader) {
	defer g.drop(l)
	for last := l.lead; len(last.Addresses) > 0; { // or else it does not answer askLead
		heard, timeout := time.Now(), leadTimeout
		if len(last.Addresses) == 1 {
			timeout = 2 * lonePeriod
		}
		ctx, cancel := context.WithTimeout(g.ctx, timeout)
		lead, err := g.ask(ctx, l.line, &last)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			var next *leader
			next, err = g.search(g.ctx, heard.Add(searchLimit))
			if err != nil {
				err = Errorf(CodeOf(err), "the coordinator at %s fell silent, so %s: %v", l.address, Unsure, err)
			} else if next.lead.Term != l.lead.Term && next.line != l.line { // one server may have several addresses
				err = Errorf(Unavailable, "the coordinator at %s fell silent, and %s leads now, so %s", l.address, next.address, Unsure)
			}
			if err == nil {
				lead = next.lead
			} else if g.ctx.Err() == nil {
				g.drop(l)
				l.giveUp(err)
			}
		}
		if err != nil || !lead.Leads || lead.Term != l.lead.Term {
			return
		}
		last = lead
	}
}

func (g *group) ask(ctx context.Context, to *line, last *Lead) (Lead, error) {
	lead, err := askLead.Call(ctx, &Client{line: to, secret: g.secret}, last)
	if CodeOf(err) == NotFound { // a plain server, which has no group
		return Lead{Leads: true}, nil
	}
	if len(lead.Addresses) < 2 { // a lone server may be known by another address, such as a tunnel's
		return lead, err
	}
	g.mu.Lock()
	isNews := !slices.Equal(g.learnt, lead.Addresses)
	g.learnt = lead.Addresses
	g.mu.Unlock()
	if isNews && g.learn != nil {
		g.learn(lead.Addresses)
	}
	return lead, err
}

// all returns the way to each server, the given ones first.
func (g *group) all() (lines []*line) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, address := range slices.Concat(g.given, g.learnt) {
		if g.lines[address] == nil {
			g.lines[address] = &line{address: address, config: g.config, closed: g.ctx.Err() != nil}
		}
		if !slices.Contains(lines, g.lines[address]) {
			lines = append(lines, g.lines[address])
		}
	}
	return lines
}

// KnowsOthers reports whether the client knows of several servers, and so waits by itself for one of them to lead.
func (c *Client) KnowsOthers() bool { return c.group != nil && !c.group.isLone() }

func (g *group) isLone() bool { return len(g.all()) == 1 }

// A report is one answer in a search.
type report struct {
	from *line
	lead Lead
	err  error
}

// search asks every server until one leads. It fails at the deadline, or as soon as none can be reached.
func (g *group) search(ctx context.Context, deadline time.Time) (*leader, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reports, latest := make(chan report), map[*line]report{}
	late := time.After(time.Until(deadline))
	for {
		lines := g.all()
		for _, to := range lines {
			if _, asked := latest[to]; !asked {
				latest[to] = report{from: to}
				go g.keepAsking(ctx, to, reports)
			}
		}
		if !slices.ContainsFunc(lines, func(l *line) bool { return latest[l].err == nil }) {
			return nil, leaderless(lines, latest)
		}
		select {
		case r := <-reports:
			if r.lead.Leads {
				return &leader{line: r.from, lead: r.lead}, nil
			}
			latest[r.from] = r
		case <-late:
			if len(lines) > 1 || latest[lines[0]].lead.Problem != "" { // a lone server is worth as long a wait as any
				return nil, leaderless(lines, latest)
			}
			late = time.After(leadPeriod)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (g *group) keepAsking(ctx context.Context, to *line, reports chan<- report) {
	for last := (*Lead)(nil); ; {
		lead, err := g.ask(ctx, to, last)
		if ctx.Err() != nil {
			return
		}
		select {
		case reports <- report{to, lead, err}:
		case <-ctx.Done():
			return
		}
		last = &lead
		if err != nil {
			last = nil
			notify.Sleep(ctx, 3*askPause)
		}
	}
}

// leaderless words the end of a search.
func leaderless(lines []*line, latest map[*line]report) error {
	first := latest[lines[0]].err
	isAlike := !slices.ContainsFunc(lines, func(l *line) bool { return CodeOf(latest[l].err) != CodeOf(first) })
	if first != nil && (len(lines) == 1 || isAlike && CodeOf(first) != Unavailable) {
		return first
	}
	var reasons []string
	for _, l := range lines {
		if r := latest[l]; r.err != nil {
			reasons = append(reasons, r.err.Error())
		} else {
			reasons = append(reasons, l.address+": "+cmp.Or(r.lead.Problem, "no answer"))
		}
	}
	return Errorf(Unavailable, "no coordinator leads, since there is no quorum (%s); start `lull coordinator` again where it has stopped", strings.Join(reasons, "; "))
}

func (g *group) shut() {
	g.close()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.lines {
		l.close()
	}
}
