package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/doctor"
	"lull.example/lull/internal/front/client"
)

func doctorCommand() *cobra.Command {
	var diagnosis api.Diagnosis
	cmd := reporting(&cobra.Command{
		Use:               "doctor [BINARY...]",
		Short:             "Check each host, and list what would notice a pause",
		Long:              "Check each host's kernel, permissions, binaries and network path, and list what\nwould notice a pause. With no fleet, check this machine. Exit with 1 on an error.",
		Args:              takes(0, many),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}, func(in *invocation) (_ api.Diagnosis, err error) {
		if diagnosis, err = call(in, api.Diagnose, api.DiagnoseRequest{}); err != nil {
			diagnosis.Findings = append(doctor.Host(), doctor.Findingf(api.Warning, doctor.CheckPath, "only this machine was checked: %v", client.Advise(err)))
		}
		for _, path := range in.args {
			diagnosis.Findings = append(diagnosis.Findings, doctor.Binary(path, path))
		}
		return diagnosis, nil
	}, func(in *invocation, d api.Diagnosis) { in.out.Findings(d.Findings) })
	cmd.PostRunE = func(*cobra.Command, []string) error {
		if slices.ContainsFunc(diagnosis.Findings, func(f api.Finding) bool { return f.Level == api.Failure }) {
			return exitError{code: exitFailure}
		}
		return nil
	}
	return cmd
}

// warnOfPause writes to stderr, so that it does not disturb --json.
func warnOfPause(in *invocation) error {
	c, err := in.client()
	if err == nil {
		toStderr(in.cmd).Findings(client.PauseWarnings(in.ctx, c))
	}
	return err
}
