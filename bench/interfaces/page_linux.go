package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/chromedp/chromedp"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/home"
)

// watchPage gives the page a function, whose promise is kept once a hit's variables have come and been drawn.
const watchPage = `{
	const hits = new Map(), send = fetch;
	const of = (id) => hits.get(id) ?? hits.set(id, Promise.withResolvers()).get(id);
	window.hasDrawn = (id) => of(id).promise;
	window.fetch = async (path, request) => {
		const response = await send(path, request);
		if (path === "api/locals" && response.ok) {
			response.clone().json().then(() => setTimeout(() => setTimeout(() => of(JSON.parse(request.body).hit).resolve(true))));
		}
		return response;
	};
}; true`

// openPage times how soon the page follows a step. The page cannot step by itself, so each step is one call from here.
func openPage(s session) (user, error) {
	client, err := home.Home(s.lull.Home).Client()
	if err != nil {
		return nil, err
	}
	ticket, err := s.lull.Run(s.ctx, "invite", "--user", "watcher", "--role", "look")
	if err != nil {
		return nil, err
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	browser, closeBrowser := chromedp.NewExecAllocator(s.ctx, options...)
	tab, closeTab := chromedp.NewContext(browser)
	s.atEnd(closeTab)
	s.atEnd(closeBrowser)
	err = chromedp.Do(tab, chromedp.Navigate("https://"+client.Address()+"/#/stop"), chromedp.SendKeys(chromedp.CSS("#ticket"), strings.TrimSpace(ticket)+"\r"))
	if err == nil {
		_, err = chromedp.Run(tab, chromedp.Evaluate[bool](watchPage))
	}
	return func(a action) error {
		state, err := s.callFor(client, a)
		if err == nil && state.Hit != nil {
			_, err = chromedp.Run(tab, chromedp.Evaluate[bool](fmt.Sprintf("hasDrawn(%q)", state.Hit.ID), chromedp.EvalAwaitPromise))
		}
		return err
	}, err
}

// callFor does an action with no front end.
func (s session) callFor(client *rpc.Client, a action) (state api.FleetState, err error) {
	switch a {
	case look:
		return state, errPartOfStep
	case setBreakpoint:
		_, err = api.Break.Call(s.ctx, client, api.BreakpointSpec{Group: group, Location: s.function})
		return state, err
	case runToStop:
		_, err = api.Wait.Call(s.ctx, client, api.None{})
		if err == nil {
			_, err = api.Continue.Call(s.ctx, client, api.ContinueRequest{})
		}
		if err != nil {
			return state, err
		}
		return api.Wait.Call(s.ctx, client, api.None{})
	default:
		kinds := map[action]api.StepKind{stepOver: api.StepOver, stepInto: api.StepInto, stepOut: api.StepOut}
		return api.Step.Call(s.ctx, client, api.StepRequest{Kind: kinds[a]})
	}
}
