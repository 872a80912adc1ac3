package cli

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func expectRefused(t *testing.T, want string, args ...string) {
	t.Helper()
	var stderr strings.Builder
	if code := Main(args, nil, &stderr, &stderr); code != exitUsage || !strings.Contains(stderr.String(), want) {
		t.Errorf("lull %s exits with %d and says %q, want %q", args, code, stderr.String(), want)
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	t.Setenv("LULL_HOME", "/dev/null/none") // so that nothing starts if one is not
	for command, want := range map[string]string{
		"coordinator --tightest-timeout 0":   "must be more than 0",
		"coordinator --tightest-timeout 1ms": "at least 14ms",
		"up --hold-limit 0":                  "must be more than 0",
		"coordinator --advertise staging":    "HOST:PORT",
		"agent --advertise staging:0":        "HOST:PORT",
		"agent --listen :99999":              "HOST:PORT",
		"pause --for 0":                      "must be more than 0",
		"hits --last 0":                      "must be more than 0",
		"break g f --log=":                   "cannot be empty",
		"coordinator --restore=":             "cannot be empty",
		"coordinator --join=":                "cannot be empty",
		"stack --hit=":                       "cannot be empty",
		"revoke --host --label=":             "cannot be empty",
		"break g f --hit-count x":            "not a hit count",
		"break g f --record 1001":            "from 1 to 1000",
		"break g f --into":                   "is for the steps",
		"break g f --for 200h":               "at most 168h",
		"break g f --capture-size 9MB":       "8 MiB",
		"hits --trace x":                     "not a trace id",
		"pause --for 5h":                     "at most 4h",
		"next --wait 2m":                     "at most 1m",
		"print x --count 1000000":            "at most",
		"locals --goroutine 7":               "needs --process",
	} {
		expectRefused(t, want, strings.Fields(command)...)
	}
}

func TestNoCommandTakesANegativeNumber(t *testing.T) {
	t.Setenv("LULL_HOME", "/dev/null/none")
	tried := 0
	for _, cmd := range rootCommand().Commands() {
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			value := map[string]string{"int": "-1", "int64": "-1", "intSlice": "1,-1", "duration": "-1s"}[flag.Value.Type()]
			if value == "" {
				return
			}
			args := []string{cmd.Name(), "--" + flag.Name + "=" + value}
			for cmd.ValidateArgs(args[2:]) != nil {
				args = append(args, "x")
			}
			expectRefused(t, "--"+flag.Name+" cannot be negative", args...)
			tried++
		})
	}
	if tried < 20 {
		t.Errorf("only %d options were tried", tried)
	}
}
