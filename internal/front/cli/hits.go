package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"runtime/debug"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/front/client"
	"lull.example/lull/internal/front/render"
)

// streamGCPercent bounds the memory of a list of any length.
const streamGCPercent = 200

func hitsCommand() *cobra.Command {
	var request api.HitsRequest
	cmd := &cobra.Command{Use: "hits", Short: "List every hit so far, in order"}
	cmd.Flags().BoolVar(&request.Mine, "mine", false, "list only hits of your breakpoints")
	cmd.Flags().IntVar(&request.Breakpoint, "breakpoint", 0, "list only hits of the breakpoint with this `id`")
	cmd.Flags().StringVar(&request.Trace, "trace", "", "list only hits of the request with this W3C trace `id`")
	cmd.Flags().IntVar(&request.Latest, "last", 0, "list only the last so many")
	cmd.Flags().BoolVar(&request.Wait, "follow", false, "go on listing new hits; with --json, one object for each")
	return invoking(cmd, func(in *invocation) error {
		debug.SetGCPercent(streamGCPercent)
		c, err := in.client()
		switch {
		case err != nil:
			return err
		case !request.Wait:
			return listHits(in, func(visit func(api.Hit)) error { return client.Hits(in.ctx, c, request, visit) })
		case in.json:
			return client.Hits(in.ctx, c, request, func(hit api.Hit) { _ = in.printJSON(&hit) }) // a closed pipe ends the process by its signal
		}
		return client.Hits(in.ctx, c, request, in.out.Hit)
	})
}

// listHits prints hits as they come. A list that fails part way ends with the reason, so that no script takes it for whole.
func listHits(in *invocation, list func(visit func(api.Hit)) error) error {
	out := bufio.NewWriterSize(in.cmd.OutOrStdout(), 64<<10)
	printer, none := render.New(out, render.WantsColour(in.cmd.OutOrStdout())), true
	var object bytes.Buffer
	encoder := newEncoder(&object)
	err := list(func(hit api.Hit) {
		if !in.json {
			printer.Hit(hit)
		} else if object.Reset(); encoder.Encode(&hit) == nil { // a hit always encodes
			before := ","
			if none {
				before = `{"hits":[`
			}
			_, _ = out.WriteString(before) // Flush has the error
			_, _ = out.Write(bytes.TrimSpace(object.Bytes()))
		}
		none = false
	})
	switch {
	case err != nil && in.json && !none:
		object.Reset()
		_ = encoder.Encode(err.Error()) // a string always encodes
		_, _ = out.WriteString(`],"incomplete":` + string(bytes.TrimSpace(object.Bytes())) + "}\n")
	case err != nil:
	case in.json && none:
		_, _ = out.WriteString(`{"hits":[]}` + "\n")
	case in.json:
		_, _ = out.WriteString("]}\n")
	case none:
		printer.Hits(nil)
	}
	return cmp.Or(err, out.Flush())
}
