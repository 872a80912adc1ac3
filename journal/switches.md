# Switches that are off by default

**The problem.** Each switch is a choice that lull could not make for its user. A reader of the code should learn why from the code, so a comment beside each
says what it gains, why it is off and when to turn it on. Options that only say what a command should do or show, such as `--capture` or `--json`, are not switches in this sense.
The fleet file has none.

## Chosen by measurement

| Switch | Gains | Costs | Entry |
|---|---|---|---|
| `build --debug-main` | Every line and variable of the main module | 61 to 212% more CPU in that code | [values](values.md) |
| `break --snapshot --pause` | Copies of one moment | A clock at 0.1 to 0.6 of real time, with 60 engineers | [snapshot-forks](snapshot-forks.md) |
| `break --always-ready` | A hit that nobody can repeat or announce stops a large fleet | Everyone's clock is slow while it waits | [windows](windows.md) |
| `coordinator --max-lag` | Outside systems never see more lag than that | A long stop is cut short | [repaying-lag](repaying-lag.md) |
| `coordinator --step-wall-clock` | 15 minutes of lag are repaid in under an hour, not six | A program can notice the steps | [repaying-lag](repaying-lag.md) |

## Chosen by reasoning

The other default was not measured for these. Each is off because it needs a fact that only its user has, or because a wrong guess would cost more than a missing option does.

| Switch | What the other default would do |
|---|---|
| `coordinator --alone` | A coordinator that is only cut off would lead a second fleet, without what the other two confirmed ([replicated-log](replicated-log.md)). |
| `coordinator --found-three` | A first try on one machine would wait for a second coordinator ([founding-as-three](founding-as-three.md)). The manual and the chart turn this on. |
| `coordinator --recover`, which is hidden | It would end every user's ticket and clear counted breakpoints, before anyone could put the newer disk back. `lull up` has no operator, so it turns this on. |
| `coordinator --gone-check`, `--tls-cert` | There is none: only the operator has the [program](gone-hosts.md) or the [certificate](page-as-debugger.md#the-operators-certificate). |
| `coordinator --no-reader` | A fleet would need a second command before its first breakpoint. The systemd units turn this on, so that the reader can run out of memory by itself. |
| `agent --allow-user` | Any user of a host could stop the whole fleet. |
| `run --or-outside`, which is hidden | A service would start on real time, and notice the next pause. A cluster's plugin turns this on, since its controller names such pods. |
| The chart's `withoutWebhook: Refuse` | An outage of a debugger would block its users' rollouts. |
| The chart's `wholeFleetTickets` | Every user with a role could read namespaces in which they may not exec. |
| The chart's `uninstallHook` | A rendering that kubectl applies would [uninstall lull at once](bugs/applied-rendering-uninstalls-itself.md). |
| The chart's `storage.nodeDisk` | Under `helm template`, coordinators would [lose their state with their nodes](bugs/template-picks-node-disk.md) in a cluster that has volumes. |
| `lull-kube`'s `--founder` | Three new coordinators could each found a fleet. |
| `break --force` | A hit could [kill a service](bugs/own-syscall-blocks-trap.md). |
| `break --new-group` | A breakpoint on a [misspelt group](sharing.md) would wait for ever. |
| `mcp --allow-holds` | Everyone would wait while [a coding agent](more-front-ends.md) thinks. |
| An editor's `snapshot` | Step and Set Value would not work at an ordinary breakpoint. On a shared fleet, the first stop says what it costs and offers snapshots. |
| `step --libraries`, and editors' options for libraries | The program's own frames and lines would be buried among [the libraries'](stepping.md). |
