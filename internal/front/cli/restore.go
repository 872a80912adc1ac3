package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/statefile"
	"lull.example/lull/internal/front/render"
)

func backupCommand() *cobra.Command {
	type outcome struct {
		File    string   `json:"file"`
		Bytes   int      `json:"bytes"`
		Damaged []string `json:"damaged,omitempty"`
		Storing []string `json:"storing,omitempty"`
	}
	cmd := &cobra.Command{Use: "backup FILE", Short: "Save all that the coordinators store, the fleet's key included, while they run", Args: takes(1, 1)}
	return reporting(cmd, func(in *invocation) (outcome, error) {
		saved := outcome{File: in.args[0]}
		draft, err := statefile.Begin(filepath.Dir(saved.File))
		if err != nil {
			return saved, err
		}
		defer draft.Close()
		for part := (api.BackupPart{}); !part.Last; saved.Bytes += len(part.Data) {
			part, err = call(in, api.Backup, part.ID)
			if err == nil {
				_, err = draft.Write(part.Data)
			}
			if err != nil {
				return saved, fmt.Errorf("no backup was made: %w", err)
			}
			saved.Damaged, saved.Storing = part.Damaged, part.Storing
		}
		return saved, draft.Commit(saved.File)
	}, func(in *invocation, saved outcome) {
		in.out.Linef("Saved %s. Keep it secret: it gives full access to the fleet.", saved.File)
		for _, name := range saved.Damaged {
			in.out.Linef("%s is damaged or out of reach, and no machine gave a sound copy, so the backup has only a part of it.", name)
		}
		for _, hit := range saved.Storing {
			in.out.Linef("Snapshot %s was still being stored, so the backup may lack it. Back up again once it is stored.", hit)
		}
	})
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "recover", Short: "Go on with what the hosts have, after a lone coordinator's disk is lost with no backup", Args: takes(0, 0)}
	return asking(cmd, api.Recover, new(api.None), func(in *invocation) error { awaitFleet(in.ctx); return nil }, func(in *invocation, r api.Recovery) {
		if r.From == "" {
			in.out.Linef("Recovered with %s. No host that has called knows more.", render.Count(r.Breakpoints, "breakpoint"))
		} else {
			in.out.Linef("Recovered with %s, from host %s. The hosts now send the hits that they still have.", render.Count(r.Breakpoints, "breakpoint"), r.From)
		}
		in.out.Linef("Missing: %s.", r.Gap)
		if len(r.Ended) > 0 {
			in.out.Linef("The counts of these breakpoints are lost, so they are cleared: %s.", strings.Trim(fmt.Sprint(r.Ended), "[]"))
		}
		if len(r.Unheard) > 0 {
			in.out.Linef("These hosts have not called, and any later breakpoints that they have are dropped: %s.", strings.Join(r.Unheard, ", "))
		}
		if r.TicketsKept {
			in.out.Linef("Only tickets from the new key work; invite those who have none.")
		} else {
			in.out.Linef("No user's ticket works any more, since a revocation may be missing; invite them again.")
		}
	})
}
