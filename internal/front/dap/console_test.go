package dap

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"net"
	"net/http"
	"testing"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/must"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
)

func anyone(r *http.Request) (context.Context, error) { return r.Context(), nil }

func clientOf(t *testing.T, mux *http.ServeMux) *rpc.Client {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	identity := must.Get(rpc.NewIdentity(must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	go func() { _ = rpc.Serve(t.Context(), listener, identity, mux) }() // it ends with the test
	return rpc.NewGroupClient([]string{listener.Addr().String()}, nil, identity.Fingerprint, "open", func([]string) {})
}

func TestAVariableWithNoValueStillWinsOverACommand(t *testing.T) {
	mux := http.NewServeMux()
	api.Eval.Handle(mux, 1<<10, anyone, func(_ context.Context, asked api.EvalRequest) (api.Variable, error) {
		if what := map[string]string{"keep": "declared here, and has no value yet", "status": "a type, not a value"}[asked.Expr]; what != "" {
			return api.Variable{}, rpc.Errorf(rpc.Failed, "%s is %s", asked.Expr, what)
		}
		return api.Variable{}, rpc.Errorf(rpc.Failed, "it has no value")
	})
	api.GetLocals.Handle(mux, 1<<10, anyone, func(context.Context, api.LocalsRequest) (api.VariableList, error) {
		return api.VariableList{Variables: []api.Variable{{Name: "next", Unavailable: true}}}, nil
	})
	fleet := clientOf(t, mux)
	defer fleet.Close()
	a := &adapter{session: &client.Session{Client: fleet}, stop: &stop{}}
	for line, want := range map[string]bool{
		"next": false, "keep": false, "status": true, "step": true, "next 2": true,
		"b = 3": false, "pause := 1": false, " t +=1": false, "u <<= 2": false, "hold ++": false,
		"set b = 3": true, "set *p = 3": true, "b --mine a.go:3": true, "p n == 3": true, "p [1]int{1} == a": true,
	} {
		if got := a.isCommand(t.Context(), line, api.Scope{}); got != want {
			t.Errorf("whether %q is a command: %v", line, got)
		}
	}
}
