package sharing

import (
	"slices"
	"strings"
	"testing"

	"lull.example/lull/e2e/rig"
	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
)

func TestCredentialsAreMaskedForSomeRolesAndForAgents(t *testing.T) {
	t.Parallel()
	const pin, expr = "pin-4711", `r.Form["pin"][0]`
	c := startChain(t)
	sam, lou := c.Invite("sam", api.RoleSnapshot), c.Invite("lou", api.RoleLook)
	logpoint := rig.Ask[api.Breakpoint](sam, "break", "front", tillLine("front-reply"), "--log", "{main.role} got {"+expr+"}")
	hit := c.snapshot(sam, "front", "front-reply", "--snapshot").ID
	rig.Until(t, "the message is listed", func() bool {
		return slices.ContainsFunc(rig.Ask[api.HitList](sam, "hits").Hits, func(h api.Hit) bool { return h.Breakpoint == logpoint.ID && h.Message != "" })
	})
	agent := rig.Must(client.OpenForAgent(t.Context(), c.Admin.API()))
	defer agent.Close()
	expect := func(user rig.User, isMasked bool) {
		t.Helper()
		for _, args := range [][]string{{"hits"}, {"print", expr, "--hit", hit}, {"print", "r", "--hit", hit, "--json"}, {"print", "r.URL", "--hit", hit}} {
			if got := user.Do(args...); strings.Contains(got, pin) == isMasked || strings.Contains(got, api.Masked) != isMasked {
				t.Errorf("%q should be masked: %v, and gave %.3000s", args, isMasked, got)
			}
		}
	}

	expect(sam, false)
	sam.Refused(`needs "admin"`, "masks", "--add", "pin")
	c.Admin.Do("masks", "--add", "pin")
	expect(sam, true)
	expect(lou, true)
	expect(c.Admin, false)
	if got := sam.Do("hits"); !strings.Contains(got, "front got (masked)") {
		t.Errorf("the message should lack only its pin: %s", got)
	}
	sam.Refused("masked", "steps", "--hit", hit, "--changes", expr)
	if got := sam.Do("set", "r.Form[\"pin\"][0]", "=", `"other"`, "--hit", hit, "--json"); strings.Contains(got, pin) {
		t.Errorf("a what-if shows the value before: %s", got)
	}
	if v := rig.Must(api.Eval.Call(t.Context(), agent.Client, api.EvalRequest{Scope: api.Scope{Hit: hit}, Expr: expr})); v.Value != api.Masked {
		t.Errorf("an administrator's coding agent is shown %s", v.Value)
	}

	rig.Check(t, c.Coordinator.Restart())
	rig.Until(t, "the coordinator answers", func() bool {
		_, err := c.Admin.Run(t.Context(), "status")
		return err == nil
	})
	if words := rig.Ask[api.MaskList](c.Admin, "masks").Words; !slices.Contains(words, "pin") || !slices.Contains(words, "password") {
		t.Errorf("after a restart, the words are %q", words)
	}
}
