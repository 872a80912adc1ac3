# Threads and a console in editors, Delve's API, and coding agents

## The problem

An editor saw one goroutine, nothing after Pause, and two commands, which had a parser of their own. GoLand speaks only Delve's JSON-RPC API, and coding agents had only the command line.
Every front end is in the one binary, whose start is on the path from a hit to its stack.

## One set of commands

The editor's console runs the prompt's own table, in the editor's session. Only what lets the fleet run differs, since the prompt waits for the next stop and an editor must not: that is the three methods of `prompt.Driver`.
Many commands are also Go expressions: `stack -all`, `p *x`, `next`. A prefix, as Delve's `dlv `, would settle that, but nobody finds it. So a variable of that name wins, and a lone letter is never a command.

Editors ask for threads before the stack, so a list of 100,000 goroutines would delay every stop. The list is read beside the requests, and one that takes over 20 ms follows with an event.
With that many, on two busy cores, the stack came 22 ms after the stop and the threads 1.6 s later. Delve's clients ask for goroutines in pages, each of which took 1.3 s until the list was kept for the stop.

## Delve's API

| Option | Why, or why not |
|---|---|
| Delve's own server, over lull's memory | Not built. It has one process's stacks, and its own reading of optimised code. |
| Delve's types, and `net/rpc` | Not built. `service/api` imports Delve's whole debugger, and `net/rpc` imports `html/template`. Only the tests import them. |
| Parse lull's one-line values into Delve's kinds | Not built. Those lines are for people, and lack addresses, by which editors open values. |
| Small copies of the types, and a raw form of values from the reader | Chosen |

A test puts the same 62 commands to Delve alone and through lull, and compares the text. Its first run found one difference: Delve lists a slice's elements at any depth, whatever `MaxVariableRecurse` says.
Hops are label frames, and function names stay exact, since clients look functions up by them. Library frames are left out, or Delve's default depth of 50 would end in the third service.
GoLand could not be run, so the test of an editor's habits rests on Delve's client library: a halt before a change, breakpoints by full path, and `*(*"type")(address)`.

## Coding agents

Tools answer with the command line's text, which marks inferred values and gaps, and folds libraries. Holding is off by default, because an agent thinks for many seconds between calls while the whole fleet waits.

The official SDK adds 2.8 MB to the binary, and 0.5 ms to each start. `lull version` took 13.78, 13.47 and 13.74 ms without it, and 14.30, 14.02 and 14.24 ms with it: medians of 200 alternating runs on two cores of a busy machine.
A second binary would save that, and cost every user a second thing to install.
