# Three planted bugs, sought by a newcomer

**The problem.** The tests show that the tutorial is true. They cannot show that it is enough for a bug in code that the reader has never seen.

## The trial

The newcomer was a language model that had read only the README and the tutorial. It got three programs of three HTTP services each, with one planted bug and a customer's complaint for each.
It saw their file names, and their source only through the debugger or the editor. It also had to open the pages on adopting, installing and editors, and each worked as written.
This is one trial by a model, on tiny programs. Each bug took it about a minute, which says nothing about a person's time.

| Front end | Complaint | Cause that it found | Effort |
|---|---|---|---|
| The prompt, in tmux | One customer is charged too little. | A bulk discount of 80% in the third service's table | 36 commands, of which 15 were refused. The first breakpoint was the 22nd. |
| Neovim 0.12.2 with nvim-dap | An inland order takes 41 days. | A no-break space in a postcode, which the second service does not split | About 35 actions. Step Into crossed services with no help. |
| The page, in Chromium | One user gets a 500. | The second service formats a float64 id as `2.1004312e+07`. | About 15 actions, and two snapshots |

Once there was a hit, each bug was easy. Nearly all the trouble came before the first hit, because the tutorial hands its reader a file and a line.

## What was mended

| Stumble | Change |
|---|---|
| The prompt could show no code before a hit. The way that worked was to pause the whole fleet, select a process by its random name, and list its functions. | `funcs`, `types`, `sources` and `list` take a group, and need no stop. `list` takes a function. Tab asks the group's build when the checkout has no match. |
| `break GROUP`, `goroutine GROUP` and `until ... if` gave errors that did not help. | `goroutine` takes a group of one. The others say what to type. |
| The tutorial never mentioned `step`, `locals`, a function's name as a location, or `break * error`. | It has a section for a reader who does not know the line. |
| In the page, `error` could be set on only one group, so the newcomer had to guess which service failed first. | The form has "in every group". The same bug then took one snapshot. |
| That hit was titled `runtime.lullHandlerError`, and opened on a complaint that lull's own source was missing. | It is titled "An error", and opens on the program's frame. For this bug, that frame shows the parse error. |
| The page said "1 hosts". | It says "1 host". |

## What was left

| Stumble | Why |
|---|---|
| Some errors in the prompt advise `lull wait` or `--hit`, which are the command line's forms. | The coordinator writes those messages. Rewriting them in the prompt would mean parsing text that was written for a person. Troubleshooting gives the prompt's forms. |
| A `map[string]any` shows `["id": 21004312]` on one line, which hides that the number is a float64. | Opening the map shows the type. Naming every element's type would fill the line. |
| nvim-dap stops at the label between two services, and says "Source missing". | Without the label, a stack would not show where it crosses. The page on editors says to go up once more. |
| The first `list` after a stop repeats the lines just shown. | Delve's does too. |

At a stop, `funcs pricing` still takes `pricing` for a pattern, as it did before. Taking it for a group would have changed what existing scripts print. `funcs pricing .` means the group.

## The reference pages

The page on breakpoints had 3,600 words, and its first section gave the sizes of rings in `/dev/shm`. It now has the tasks, and [a second page](../docs/breakpoint-limits.md) has overload, failures and unusual programs.
The tables of test results on three other pages moved to [accuracy](../docs/accuracy.md). The manual as a whole did not shrink, since few facts could go. What a newcomer must read did.
