package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
)

func masksCommand() *cobra.Command {
	var change api.MaskChange
	cmd := &cobra.Command{Use: "masks", Short: "List or change the words that mark a name as a credential's"}
	cmd.Flags().StringSliceVar(&change.Add, "add", nil, "add these `words`, with commas between them")
	cmd.Flags().StringSliceVar(&change.Remove, "remove", nil, "remove these `words`")
	cmd.Flags().BoolVar(&change.Reset, "reset", false, "go back to the default words")
	return reporting(cmd, func(in *invocation) (api.MaskList, error) {
		if !change.Reset && len(change.Add)+len(change.Remove) == 0 {
			return call(in, api.GetMasks, api.None{})
		}
		return call(in, api.ChangeMasks, change)
	}, func(in *invocation, list api.MaskList) {
		if len(list.Words) == 0 {
			in.out.Linef("Nothing is masked.")
		} else {
			in.out.Linef("%s", strings.Join(list.Words, " "))
		}
	})
}
