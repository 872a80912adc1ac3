package breakpoints

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/coordinator/access"
	"lull.example/lull/internal/coordinator/floor"
	"lull.example/lull/internal/coordinator/scope"
	"lull.example/lull/internal/hostapi"
)

// Change edits a breakpoint, which keeps its number, its count and its expiry. A change that is refused changes nothing.
func (c *Service) Change(ctx context.Context, request api.ChangeRequest) (api.Breakpoint, error) {
	intent, err := c.changeable(ctx, request.ID)
	whyPause := ""
	if err == nil && request.Edits() {
		intent, whyPause, err = c.edit(ctx, request, intent)
	}
	if err != nil {
		return api.Breakpoint{}, err
	}
	ruledOut := c.retest(ctx, request.ID, request.Seen)
	breakpoint, err := c.describe(request.ID, cmp.Or(c.Orders.Get().Intents.ByID[request.ID], intent))
	breakpoint.RuledOut = ruledOut
	warnOfPause(&breakpoint, whyPause)
	if request.Edits() {
		breakpoint.Window = c.Windows.Promise(request.ID, intent)
	}
	return breakpoint, err
}

// edit checks a change, stores it, and waits until the hosts have it. It also returns the reason if the next snapshot needs a pause.
func (c *Service) edit(ctx context.Context, request api.ChangeRequest, trial hostapi.Intent) (intent hostapi.Intent, whyPause string, err error) {
	who, wasSnapshot := access.CallerOf(ctx), trial.Snapshot
	before := trial
	request.Apply(&trial.BreakpointSpec)
	if !who.Role.Includes(trial.Role()) {
		return intent, "", denied(who.Role, trial.BreakpointSpec)
	}
	if err := CheckSpec(trial.BreakpointSpec); err != nil {
		return intent, "", err
	}
	defer c.Windows.Prepare(request.ID, trial)()
	if request.Condition != nil || request.Log != nil {
		if err := c.Resolve(ctx, new(trial)); err != nil {
			return intent, "", err
		}
	}
	takesAnother := trial.Stays && trial.Snapshot && (request.Another || !wasSnapshot)
	if takesAnother {
		trial.Idle, trial.Pause = false, false
		whyPause = c.chooseWay(ctx, &trial)
		c.history.forgetRetakes(request.ID)
		defer c.Windows.Prepare(request.ID, trial)()
	}
	c.Windows.AwaitReady(ctx, trial)
	if trial.HitCondition != before.HitCondition && before.Counts() && !before.Stops() && !before.Keeps() {
		c.judgePassesSoFar(ctx, request.ID)
	}
	c.finishing.Lock() // or else it could be made idle for the snapshots that it had before
	tally, tallyErr := c.Hits.TallyOf(request.ID)
	version := c.Orders.Change(func(orders *hostapi.Orders) {
		intent, err = c.changeable(ctx, request.ID) // as it is by now
		counted := intent.Counts()
		request.Apply(&intent.BreakpointSpec)
		if takesAnother && intent.Snapshot {
			intent.Idle, intent.Times = false, max(intent.Times, tally.Kept()+1)
			intent.Pause, intent.AddedPause = trial.Pause, trial.AddedPause
			err = cmp.Or(err, tallyErr)
		}
		if !counted && intent.Counts() {
			err = cmp.Or(err, checkQuota(orders.Intents.Without(request.ID).ByID, intent.Owner, intent.BreakpointSpec))
		}
		if err = cmp.Or(err, ctx.Err(), c.Tickets.CheckRevoked(ctx)); err != nil {
			return
		}
		if !counted && intent.Counts() {
			c.Counts.Begin(request.ID)
		}
		intent.Revision = nextRevision(intent)
		orders.Intents = orders.Intents.With(request.ID, intent)
	})
	c.finishing.Unlock()
	if err != nil {
		return intent, "", err
	}
	c.Audit.Post(who.Name, "change", describeChange(request))
	if intent.Disabled {
		c.Stacks.Fresh.Await(c.Ctx)
		c.Floor.Tell(floor.Dequeue{Breakpoints: []int{request.ID}})
	}
	c.Windows.Update()
	c.Hosts.AwaitApplied(ctx, version)
	return intent, whyPause, nil
}

// judgePassesSoFar comes before a change of a hit count, since the count goes by the new test as soon as that is stored.
// A thread that did not park has left its pass in a ring, which its agent may not have read yet. A host that is silent or slow is not waited for.
func (c *Service) judgePassesSoFar(ctx context.Context, breakpoint int) {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var calls sync.WaitGroup
	for _, link := range c.Hosts.Connected() {
		if !link.IsSilent() {
			calls.Go(func() { _, _ = hostapi.JudgePasses.Call(ctx, link.Client, breakpoint) })
		}
	}
	calls.Wait()
}

// revise makes a change of the coordinator's own to a breakpoint, if that stands, and returns the version of the orders.
func (c *Service) revise(id int, change func(*hostapi.Intent)) uint64 {
	return c.Orders.Change(func(orders *hostapi.Orders) {
		if intent, stands := orders.Intents.ByID[id]; stands {
			change(&intent)
			intent.Revision = nextRevision(intent)
			orders.Intents = orders.Intents.With(id, intent)
		}
	})
}

func nextRevision(intent hostapi.Intent) int64 { return max(intent.Revision+1, time.Now().UnixMilli()) }

func describeChange(request api.ChangeRequest) string {
	words := []string{fmt.Sprintf("%d:", request.ID)}
	if request.Disabled != nil {
		words = append(words, map[bool]string{true: "disabled", false: "enabled"}[*request.Disabled])
	}
	if request.Condition != nil {
		words = append(words, "if", cmp.Or(*request.Condition, "true"))
	}
	if request.HitCondition != nil {
		words = append(words, "hit count", cmp.Or(*request.HitCondition, "none"))
	}
	if request.Log != nil {
		words = append(words, "log", strconv.Quote(*request.Log))
	}
	if request.Another {
		words = append(words, "another snapshot")
	}
	return strings.Join(words, " ")
}

// changeable is ownIntent, unless the caller could not set such a breakpoint with the ticket that they have now.
func (c *Service) changeable(ctx context.Context, id int) (hostapi.Intent, error) {
	intent, err := c.ownIntent(ctx, id)
	if err == nil && intent.Spent {
		return intent, rpc.Errorf(rpc.NotFound, "breakpoint %d has had all its hits", id)
	}
	if role := access.CallerOf(ctx).Role; err == nil && !role.Includes(intent.Role()) {
		err = denied(role, intent.BreakpointSpec)
	}
	return intent, cmp.Or(err, scope.CheckBreakpoint(ctx, intent.BreakpointSpec))
}

// ownIntent returns a breakpoint that the caller may change or clear.
func (c *Service) ownIntent(ctx context.Context, id int) (hostapi.Intent, error) {
	who := access.CallerOf(ctx)
	intent, found := c.Orders.Get().Intents.ByID[id]
	switch {
	case !found:
		return intent, rpc.Errorf(rpc.NotFound, "there is no breakpoint %d; `lull breakpoints` lists them", id)
	case intent.Owner != who.Name && !who.Role.Includes(api.RoleAdmin):
		return intent, rpc.Errorf(rpc.Denied, "breakpoint %d belongs to %s; ask them, or an administrator", id, intent.Owner)
	}
	return intent, nil
}
