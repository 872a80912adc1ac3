package dlv

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"time"

	"lull.example/lull/internal/api"
)

// A method returns its reply, or a later.
type method func(ctx context.Context, arguments json.RawMessage) (any, error)

// An object is a reply, or a part of one.
type object = map[string]any

func takes[In any](f func(context.Context, In) (any, error)) method {
	return func(ctx context.Context, arguments json.RawMessage) (any, error) {
		var in In
		if len(arguments) > 0 {
			err := json.Unmarshal(arguments, &in)
			if err != nil {
				return nil, fmt.Errorf("unreadable arguments: %w", err)
			}
		}
		return f(ctx, in)
	}
}

func always(reply object) method {
	return func(context.Context, json.RawMessage) (any, error) { return reply, nil }
}

func (s *session) methods() map[string]method {
	return map[string]method{
		"Command":     takes(s.command),
		"GetEvents":   takes(s.getEvents),
		"State":       takes(s.getState),
		"ListThreads": takes(func(context.Context, any) (any, error) { return object{"Threads": s.state().Threads}, nil }),
		"GetThread":   takes(func(context.Context, any) (any, error) { return object{"Thread": s.state().CurrentThread}, nil }),

		"FindLocation":     takes(s.findLocation),
		"CreateBreakpoint": takes(s.createBreakpoint),
		"CreateWatchpoint": takes(s.createWatchpoint),
		"AmendBreakpoint":  takes(s.amendBreakpoint),
		"ToggleBreakpoint": takes(s.toggleBreakpoint),
		"ClearBreakpoint":  takes(s.clearBreakpoint),
		"GetBreakpoint":    takes(s.getBreakpoint),
		"ListBreakpoints":  takes(s.listBreakpoints),

		"Stacktrace":       s.atStop(takes(s.stacktrace)),
		"ListGoroutines":   s.atStop(takes(s.listGoroutines)),
		"ListLocalVars":    s.atStop(takes(s.listLocalVars)),
		"ListFunctionArgs": s.atStop(takes(s.listFunctionArgs)),
		"ListPackageVars":  s.atStop(takes(s.listPackageVars)),
		"Eval":             s.atStop(takes(s.eval)),
		"Set":              s.atStop(takes(s.set)),
		"ListSources":      s.listing("Sources", api.Files),
		"ListFunctions":    s.listing("Funcs", api.Functions),
		"ListTypes":        s.listing("Types", api.Types),

		"SetApiVersion": takes(setAPIVersion),
		// Clients choose features by the version, so it is that of the Delve whose API this is.
		"GetVersion": always(object{"DelveVersion": "Version: 1.28.0\nBuild: lull", "APIVersion": 2, "Backend": "lull", "TargetGoVersion": runtime.Version()}),
		// Delve warns of source that is newer than this. lull compares contents, and logs a difference.
		"LastModified": always(object{"Time": time.Now()}),
		// A client halts a server that has several clients as it connects, and offers to kill a process that was attached to.
		"IsMulticlient":             always(object{"IsMulticlient": false}),
		"AttachedToExistingProcess": always(object{"Answer": false}),
		"Detach":                    always(object{}),                 // it ends the session, and never a service
		"CancelNext":                always(object{}),                 // no step outlasts its command
		"Recorded":                  always(object{"Recorded": true}), // or else clients do not offer to go backward, as a snapshot can
		"FollowExecEnabled":         always(object{"Enabled": false}),
		"ProcessPid":                always(object{"Pid": 0}),            // a client must not signal its own machine's process of that number
		"FunctionReturnLocations":   always(object{"Addrs": []uint64{}}), // so `trace` shows calls, and not returns
	}
}

func setAPIVersion(_ context.Context, in struct{ APIVersion int }) (any, error) {
	if in.APIVersion != 2 {
		return nil, fmt.Errorf("lull serves version 2 of Delve's API, and not %d", in.APIVersion)
	}
	return object{}, nil
}
