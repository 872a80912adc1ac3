package frontend

import (
	"fmt"
	"strings"
	"testing"

	delve "github.com/go-delve/delve/service/api"
	"github.com/go-delve/delve/service/rpc2"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
)

// A delver is Delve's client, connected to `lull dlv`.
type delver struct {
	*rpc2.RPCClient
	t testing.TB
}

func (u user) connectDelve(group string) delver {
	return delver{rpc2.NewClient("127.0.0.1:" + u.listenAs("dlv", "--group", group)), u.T}
}

// value returns an expression's value, or the text of the error.
func (d delver) value(expr string) string {
	v, err := d.EvalVariable(delve.EvalScope{GoroutineID: -1}, expr, delve.LoadConfig{MaxStringLen: 64})
	if err != nil {
		return err.Error()
	}
	return v.Value
}

// continueOnce does not go on from a tracepoint by itself, as Continue does.
func (d delver) continueOnce() *delve.Thread {
	var out rpc2.CommandOut
	rig.Check(d.t, d.CallAPI("Command", delve.DebuggerCommand{Name: delve.Continue}, &out))
	return out.State.CurrentThread
}

func TestDelvesClientActsOnlyOnTheStopThatItWasShown(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	first := s.order(6)
	d.continueOnce()
	second := s.replaceStop(2)
	_, err := d.Next()
	inOrder(t, fmt.Sprint(err, d.value("cents"), d.SetVariable(delve.EvalScope{GoroutineID: -1}, "cents", "1", 0)), "has ended", "has ended", "has ended")
	equal(t, "the next stop", fmt.Sprint(d.continueOnce().Line, d.value("cents")), fmt.Sprint(quoteLine, "14"))
	s.Finish()
	equal(t, "the prices", first()+" "+second(), "43 15")
}

func TestDelvesHaltIsNoColleaguesStop(t *testing.T) {
	s := startShop(t)
	bob, d := s.invite("bob", "debug"), s.connectDelve("checkout")
	bob.Do("break", "pricing", quoteLocation)
	s.order(1)
	bob.Wait()
	rig.Must(d.Halt())
	bob.Finish()
	equal(t, "the process that is shown", d.value("main.role"), "checkout")
}

func TestDelvesConditionHoldsForAStopThatCameBeforeIt(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	early := s.order(1)
	s.Wait()
	set.Cond = "quantity == 2"
	rig.Check(t, d.AmendBreakpoint(set))
	equal(t, "the fleet's state", s.status().State, api.Running)
	equal(t, "the price", early(), "8")
	s.order(2)
	d.continueOnce()
	equal(t, "the quantity", d.value("quantity"), "2")
}

func TestDelvesClientIsShownNoSnapshotThatItsChangeRulesOut(t *testing.T) {
	for name, change := range map[string]func(*delve.Breakpoint){
		"condition": func(b *delve.Breakpoint) { b.Cond = "quantity == 2" },
		"count":     func(b *delve.Breakpoint) { b.HitCond = ">= 2" },
		"disabled":  func(b *delve.Breakpoint) { b.Disabled = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t)
			d := s.invite("ann", "snapshot").connectDelve("pricing")
			set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
			s.orderUntilSnapshot(1)
			change(set)
			rig.Check(t, d.AmendBreakpoint(set))
			if set.Disabled {
				rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine + 1}))
			}
			waiting := d.Continue()
			rig.Until(t, "a snapshot is shown", func() bool {
				s.order(2)()
				select {
				case at := <-waiting:
					rig.Check(t, at.Err)
					return true
				default:
					return false
				}
			})
			equal(t, "the quantity", d.value("quantity"), "2")
		})
	}
}

func TestDelvesNewCountGoesByAnEarlySnapshotsOwnNumber(t *testing.T) {
	for name, later := range map[string]int{"which meets it": 0, "which does not": 2} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t)
			d := s.invite("ann", "snapshot").connectDelve("pricing")
			set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
			taken := s.orderUntilSnapshot(1)
			set.Cond = "quantity > 0"
			rig.Check(t, d.AmendBreakpoint(set))
			s.order(2)() // which is only counted
			set.HitCond = fmt.Sprint("== ", taken+later)
			rig.Check(t, d.AmendBreakpoint(set))
			s.order(3)()
			at := d.continueOnce()
			equal(t, "the snapshot", fmt.Sprint(d.value("quantity"), " ", at.Breakpoint.TotalHitCount), fmt.Sprint(1+later, taken+later))
		})
	}
}

// onlyBreakpoint returns the fleet's, or nothing if it has none or several.
func (s shop) onlyBreakpoint() api.Breakpoint {
	if all := rig.Ask[api.BreakpointList](s.User, "breakpoints").Breakpoints; len(all) == 1 {
		return all[0]
	}
	return api.Breakpoint{}
}

// orderUntilSnapshot returns the number of orders, once the only breakpoint has had its snapshot. A busy host may let one go.
func (s shop) orderUntilSnapshot(quantity int) (orders int) {
	for b := s.onlyBreakpoint(); b.ID != 0 && !b.Idle; b = s.onlyBreakpoint() {
		orders++
		s.order(quantity)()
		rig.Until(s.T, "the hit is listed", func() bool { return len(rig.Ask[api.HitList](s.User, "hits").Hits) >= orders })
	}
	return orders
}

// A snapshot that has met the present condition is not tested again, in memory that may have changed since its pass.
func TestDelvesSnapshotSaysWhichConditionItMet(t *testing.T) {
	s := startShop(t)
	d := s.invite("ann", "snapshot").connectDelve("pricing")
	set := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	set.Cond = "quantity == 2"
	rig.Check(t, d.AmendBreakpoint(set))
	s.orderUntilSnapshot(2)
	hit := rig.Ask[api.HitList](s.User, "hits").Hits[0]
	equal(t, "the hit", fmt.Sprint(hit.Breakpoint, " ", hit.Condition), "1 quantity == 2")
}

func TestDelvesHitCountsGoByAllOfABreakpointsPasses(t *testing.T) {
	for _, role := range []string{"debug", "snapshot"} {
		t.Run(role, func(t *testing.T) {
			s := startShop(t)
			d := s.invite("ann", role).connectDelve("pricing")
			set, sent := rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine})), 0
			for shown, round := range []struct {
				test string
				pass int
			}{{"", 1}, {"== 3", 3}, {"% 2", 4}, {"% 2", 6}, {"% 2", 8}} {
				if set.HitCond != round.test {
					set.HitCond = round.test
					rig.Check(t, d.AmendBreakpoint(set))
				}
				waiting := d.Continue()
				rig.Until(t, "the command runs", func() bool { return rig.Must(d.GetStateNonBlocking()).Running })
				rig.Until(t, "a breakpoint waits", func() bool {
					b := s.onlyBreakpoint()
					return b.ID == 1 && b.Armed > 0 && !b.Idle && b.Hits == shown && s.status().State == api.Running
				})
				for sent++; sent < round.pass; sent++ {
					s.order(sent)()
				}
				s.order(sent)
				at := <-waiting
				rig.Check(t, at.Err)
				equal(t, "the stop", fmt.Sprint(d.value("quantity"), " ", at.CurrentThread.Breakpoint.TotalHitCount), fmt.Sprint(sent, sent))
			}
		})
	}
}

func TestDelvesClientGetsATraceBeforeTheStopThatFollowsIt(t *testing.T) {
	s := startShop(t)
	d := s.connectDelve("pricing")
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine - 1, Tracepoint: true, Variables: []string{"quantity"}}))
	rig.Must(d.CreateBreakpoint(&delve.Breakpoint{File: shopSource, Line: quoteLine}))
	s.order(3)
	s.Wait()
	rig.Until(t, "the trace is listed", func() bool { return strings.Contains(s.Do("hits"), " log ") })
	equal(t, "the first line", d.continueOnce().Line, quoteLine-1)
	equal(t, "the second line", d.continueOnce().Line, quoteLine)
}
