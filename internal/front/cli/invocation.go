package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"reflect"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/notify"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
	"lull.example/lull/internal/home"
)

// clientGCPercent lets most commands end before their first collection.
const clientGCPercent = 1000

// An invocation is one run of a client command.
type invocation struct {
	ctx  context.Context
	cmd  *cobra.Command
	args []string
	json bool
	out  *render.Printer // to stdout

	stdout io.Writer

	connection *rpc.Client // made on first use
}

// reporting completes a command that gets one result and prints it, as text or as JSON.
func reporting[Result any](cmd *cobra.Command, get func(*invocation) (Result, error), show func(*invocation, Result)) *cobra.Command {
	return invoking(cmd, func(in *invocation) error {
		result, err := get(in)
		switch {
		case err != nil:
			return err
		case in.json:
			return in.printJSON(&result)
		}
		show(in, result)
		return nil
	})
}

// invoking completes a client command.
func invoking(cmd *cobra.Command, run func(*invocation) error) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print one JSON object")
	if cmd.Args == nil {
		cmd.Args = takes(0, 0)
	}
	if cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.ValidateFlagGroups() != nil {
			return usageError(cmd, "those options cannot be combined")
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		debug.SetGCPercent(clientGCPercent)
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		stdout := &output{w: cmd.OutOrStdout(), lost: cancel}
		in := &invocation{ctx: ctx, cmd: cmd, args: args, json: *asJSON, stdout: stdout, out: render.New(stdout, render.WantsColour(stdout.w))}
		defer in.close()
		err := client.Advise(run(in))
		return cmp.Or(stdout.err, err)
	}
	return cmd
}

// An output keeps the first failure to write, since a Printer returns none. It is for one goroutine.
type output struct {
	w    io.Writer
	lost func() // ends a command that would go on printing
	err  error
}

func (o *output) Write(text []byte) (n int, err error) {
	if o.err == nil {
		if n, o.err = o.w.Write(text); o.err != nil {
			o.lost()
		}
	}
	return n, o.err
}

// asking completes a command that makes one call. If the command has
// arguments, prepare puts them into the request.
func asking[Request, Reply any](cmd *cobra.Command, method rpc.Method[Request, Reply], request *Request, prepare func(*invocation) error, show func(*invocation, Reply)) *cobra.Command {
	return reporting(cmd, func(in *invocation) (reply Reply, err error) {
		if prepare != nil {
			if err := prepare(in); err != nil {
				return reply, err
			}
		}
		return call(in, method, *request)
	}, show)
}

func call[Request, Reply any](in *invocation, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	c, err := in.client()
	if err != nil {
		return reply, err
	}
	return method.Call(in.ctx, c, request)
}

func (in *invocation) client() (c *rpc.Client, err error) {
	if in.connection == nil {
		in.connection, err = connect()
	}
	return in.connection, err
}

// startPatience is how long a command that scripts run right after starting a coordinator waits for it.
const startPatience = 3 * time.Second

// awaitFleet gives the home's fleet a moment to start. The next call says if it has not.
func awaitFleet(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for ; ctx.Err() == nil; notify.Sleep(ctx, 20*time.Millisecond) {
		c, err := connect() // anew, since a coordinator that starts rewrites the home's ticket
		if err == nil {
			err = probeFleet(ctx, c)
			c.Close()
		}
		if rpc.CodeOf(err) != rpc.Unavailable {
			return
		}
	}
}

// probeFleet gives several coordinators only time to refuse the connection, since the command itself waits for their leader.
func probeFleet(ctx context.Context, c *rpc.Client) error {
	limit := startPatience
	if c.KnowsOthers() {
		limit = 200 * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := api.WhoAmI.Call(ctx, c, api.None{})
	return err
}

func (in *invocation) close() {
	if in.connection != nil {
		in.connection.Close()
	}
}

func connect() (*rpc.Client, error) {
	h, err := home.Find()
	if err != nil {
		return nil, err
	}
	return h.Client()
}

func (in *invocation) printJSON(pointer any) error {
	fillLists(reflect.ValueOf(pointer))
	return newEncoder(in.stdout).Encode(pointer)
}

func newEncoder(w io.Writer) *json.Encoder {
	encoder := json.NewEncoder(render.JSONWriter{To: w})
	encoder.SetEscapeHTML(false)
	return encoder
}

// fillLists makes nil lists empty, so that scripts never get null for a list.
// It leaves those that are omitted when nil.
func fillLists(v reflect.Value) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		fillLists(v.Elem())
	case reflect.Slice:
		if v.IsNil() {
			v.Set(reflect.MakeSlice(v.Type(), 0, 0))
		}
		for i := range v.Len() {
			fillLists(v.Index(i))
		}
	case reflect.Struct:
		for i := range v.NumField() {
			value := v.Field(i)
			if kind := value.Kind(); kind < reflect.Array || kind == reflect.String { // tags are slow to read, and most fields are these
				continue
			}
			if field := v.Type().Field(i); field.IsExported() && (!value.IsZero() || !strings.Contains(field.Tag.Get("json"), ",omit")) {
				fillLists(value)
			}
		}
	}
}
