package reader

import (
	"context"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/hostapi"
	"lull.example/lull/internal/readerapi"
)

// agentTimeout is how long one call may take before its host counts as silent.
const agentTimeout = 10 * time.Second

// agents holds a connection to each agent. Its zero value is ready.
type agents struct {
	mu        sync.Mutex
	byContact map[readerapi.Contact]*agent
}

type agent struct{ client *rpc.Client }

func (t *agents) get(contact readerapi.Contact) (a *agent, isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if a = t.byContact[contact]; a != nil {
		return a, false
	}
	if t.byContact == nil {
		t.byContact = map[readerapi.Contact]*agent{}
	}
	a = &agent{client: contact.Dial()}
	t.byContact[contact] = a
	return a, true
}

// keepOnly connects to the agents that are new, and hangs up on those that have gone.
func (t *agents) keepOnly(contacts []readerapi.Contact) {
	present := map[readerapi.Contact]bool{}
	for _, contact := range contacts {
		present[contact] = true
		if a, isNew := t.get(contact); isNew {
			go a.measure()
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for contact, a := range t.byContact {
		if !present[contact] {
			a.client.Close()
			delete(t.byContact, contact)
		}
	}
}

// measure makes a call that connects, and then some that are only a round trip.
func (a *agent) measure() {
	for range 3 {
		_, _ = call(context.Background(), a, hostapi.Ping, api.None{}) // whoever needs the agent gets the error
	}
}

// follow is how many bytes of guesses are worth as much as a round trip to the agent.
func (a *agent) follow() int {
	const bytesPerMillisecond, least, most = 16 << 10, 4 << 10, 1 << 20
	return int(min(max(a.client.RoundTrip()*bytesPerMillisecond/time.Millisecond, least), most))
}

func call[Request, Reply any](ctx context.Context, a *agent, method rpc.Method[Request, Reply], request Request) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, agentTimeout)
	defer cancel()
	reply, err := method.Call(ctx, a.client, request)
	if code := rpc.CodeOf(err); code == rpc.Unavailable || code == rpc.Unauthenticated || err != nil && ctx.Err() != nil {
		return reply, rpc.Errorf(readerapi.HostSilent, "%v", err)
	}
	return reply, err
}
