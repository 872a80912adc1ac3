package dap

import (
	"context"
	"errors"
	"strconv"

	protocol "github.com/google/go-dap"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/token"
)

// A failure is a panic or a fatal error.
type failure struct{ kind, message string }

// failures say where the runtime's functions have the message. By fatalpanic,
// the runtime has turned an error or a Stringer into a string.
var failures = map[string]struct{ kind, expr string }{
	"runtime.fatalpanic": {"panic", "msgs.arg.(data)"},
	"runtime.gopanic":    {"panic", "e"},
	token.PanicFunction:  {"panic", "value"},
	token.ErrorFunction:  {"error", "summary"},
	"runtime.throw":      {"fatal error", "s"},
	"runtime.fatal":      {"fatal error", "s"},

	"runtime.fatalsignal":    {"fatal error", "runtime.sigtable[sig].name"},
	"runtime.raisebadsignal": {"fatal error", "runtime.sigtable[sig].name"},
}

func (a *adapter) failureAt(ctx context.Context, hit *api.Hit) *failure {
	if hit == nil || hit.Kind == api.HitStep || failures[hit.Function].kind == "" {
		return nil
	}
	where := failures[hit.Function]
	v, err := api.Eval.Call(ctx, a.session.Client, api.EvalRequest{Scope: api.Scope{Hit: hit.ID}, Expr: where.expr})
	if err != nil {
		return &failure{where.kind, "its message cannot be read: " + err.Error()}
	}
	if text, err := strconv.Unquote(v.Value); err == nil {
		v.Value = text
	}
	const longest = 4096
	return &failure{where.kind, shorten(v.Value, longest)}
}

func (a *adapter) exceptionInfo(context.Context, anything) (any, error) {
	if a.stop == nil || a.stop.failure == nil {
		return nil, errors.New("the fleet is not stopped at a panic or a fatal error")
	}
	return protocol.ExceptionInfoResponseBody{ExceptionId: a.stop.failure.kind, Description: render.Escape(a.stop.failure.message), BreakMode: "unhandled"}, nil
}
