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
	cmd.Flags().BoolVar(&request.Undecided, "undecided", false, "list the passes that could not be judged too, even with --json and --last or --follow")
	return invoking(cmd, func(in *invocation) error {
		debug.SetGCPercent(streamGCPercent)
		// A script that takes the last hit, or each new one, must not be handed a pass that may be none.
		request.Undecided = request.Undecided || !in.json || !request.Wait && request.Latest == 0
		c, err := in.client()
		switch {
		case err != nil:
			return err
		case !request.Wait:
			return listHits(in, func(visit func(api.Hit)) ([]string, error) { return client.ListHits(in.ctx, c, request, visit) })
		}
		out := bufio.NewWriterSize(in.stdout, 64<<10)
		visit := render.New(out, render.WantsColour(in.cmd.OutOrStdout())).Hit
		if encoder := newEncoder(out); in.json {
			visit = func(hit api.Hit) { _ = encoder.Encode(&hit) } // Flush has any error
		}
		return client.FollowHits(in.ctx, c, request, visit, out.Flush)
	})
}

// listHits prints hits as they come. A list that fails part way ends with the reason, so that no script takes it for whole.
func listHits(in *invocation, list func(visit func(api.Hit)) (notes []string, _ error)) error {
	out := bufio.NewWriterSize(in.cmd.OutOrStdout(), 64<<10)
	if in.json {
		err := listHitsAsJSON(out, list)
		return cmp.Or(err, out.Flush())
	}
	printer, none := render.New(out, render.WantsColour(in.cmd.OutOrStdout())), true
	notes, err := list(func(hit api.Hit) {
		printer.Hit(hit)
		none = false
	})
	if none && err == nil {
		printer.Hits(nil)
	}
	err = cmp.Or(err, out.Flush())
	for _, note := range notes {
		render.New(in.cmd.ErrOrStderr(), false).Warnf("Note: %s.", note)
	}
	return err
}

// listHitsAsJSON keeps undecided passes out of "hits", in a list of their own. Out's Flush has any error in writing.
func listHitsAsJSON(out *bufio.Writer, list func(visit func(api.Hit)) (notes []string, _ error)) error {
	var object bytes.Buffer
	encoder := newEncoder(&object)
	write := func(before string, value any) {
		object.Reset()
		_ = encoder.Encode(value) // hits and strings always encode
		_, _ = out.WriteString(before)
		_, _ = out.Write(bytes.TrimSpace(object.Bytes()))
	}
	const opening = `{"hits":[`
	before := opening
	var undecided []api.Hit
	notes, err := list(func(hit api.Hit) {
		if hit.Kind == api.HitUndecided {
			undecided = append(undecided, hit)
			return
		}
		write(before, &hit)
		before = ","
	})
	if before == opening {
		if err != nil && undecided == nil {
			return err
		}
		_, _ = out.WriteString(opening)
	}
	_ = out.WriteByte(']')
	if undecided != nil {
		write(`,"undecided":`, undecided)
	}
	if notes != nil {
		write(`,"notes":`, notes)
	}
	if err != nil {
		write(`,"incomplete":`, err.Error())
	}
	_, _ = out.WriteString("}\n")
	return err
}
