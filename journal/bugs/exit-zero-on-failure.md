# Commands exited with 0 though they had not done what was asked

Found by model testers of the clients.

- **How it showed.** `lull --bogus` and `lull help nosuch` printed the help. `invite`, `status` and the piped prompt lost their output on a full disk, and `hits --follow` went on losing it. `break --if ''`, as from an unset variable, set a breakpoint with no condition. `lull open` called a missing file not whole.
- **Cause.** The root command passes over unknown options, so as to name a mistyped command, and the library's `help` never fails. The printer drops errors. `--if` was not among the options that cannot be empty. Every error of unpacking got one text.
- **Fix.** The first two and the empty condition are usage errors. A command's output keeps its first error, which ends the command and is its result. The system's errors in `open` are given as they are.
- **Test.** internal/front/cli/exit_test.go, and `TestCommandsFailIfTheirOutputIsLost` in e2e/frontend.
- **Cost.** A script that passes an empty `--if` must leave it out.
