# `lull send` changed its command's signals

Found by a model tester. One Ctrl-C reached the command twice, and Ctrl-\ ended lull with a dump of its goroutines. SIGUSR1 was lost, and under `nohup` the command no longer ignored SIGHUP.

**Cause.** It caught three signals, even ignored ones, and passed on each, even if the terminal had sent it to the command too.

**Fix.** It leaves ignored signals alone, and passes on six. Go does not say who sent a signal, so in a terminal's foreground every SIGINT and SIGQUIT is taken for the terminal's.

**Tests.** `send_linux_test.go` in internal/front/cli.
