# A breakpoint means one statement

## The problem

8% of optimised lines were armed with a warning, and 109 of them had wrong counts. A line number meant another statement after a
redeploy. And the check compared two builds through the same resolver, over five kinds of statement.

## A check that is independent

Each statement and function of some standard packages gets a counter in its source, through an overlay. The uncounted build is armed
at all of them, from its exec stop.

`go build -cover` was tried first. Its own runtime uses `bufio`, `strings` and `time`, and counted that too.

    go test ./internal/reader/inspect -v -run ArmedLines -count.packages LIST [-count.gcflags '-N -l']

| List, optimised, Go 1.26.8 | On the line | At a branch | Moved | Refused | Functions armed, refused |
|---|---|---|---|---|---|
| `encoding/asn1,regexp,archive/tar,math/big,net/netip,net/textproto,net/http,text/template/parse` | 2,041 | 8 | 330 | 172 | 326, 54 |
| `encoding/json,encoding/xml,compress/flate,regexp/syntax,bufio` | 2,075 | 14 | 268 | 127 | 258, 15 |
| `go/parser,go/scanner,go/printer,go/token,go/ast,text/tabwriter,time` | 1,918 | 17 | 329 | 169 | 267, 58 |
| `strconv,strings,bytes,sort,path,io,net/url,encoding/csv,go/format,mime,context` | 715 | 6 | 102 | 54 | 146, 19 |

The main-module row in the manual is `-count.folder`, on a module with copies of `encoding/csv`, `encoding/xml`, `compress/flate`, `regexp` and `regexp/syntax`.

It found faults that had no warning, in unoptimised code too:

- Delve's end of a prologue can lie in a loop, or past a branch.
- `switch {` has no code, and its number goes to stray jumps. A `switch x` can have its statement mark on the jump to its default.
- Code that the compiler writes for `==` has line 1 of another file, which looked like the end of a loop.
- A loop that is first in `for {` shares its top.
- An inlined call that is folded away leaves nothing in the DWARF.

The rules were mended on these lists, so their zero is not a forecast. Three runs on code that the rules had not seen say more. Each fault
was mended after its run, so another rare shape is likely.

| New code | Armed | Wrong | Cause |
|---|---|---|---|
| Eleven more packages | 1,317 | 3 | Loops that share a top; a literal as a field's value |
| The four lists, by Go 1.27.3 | 13,687 | 2 | A `break` or `continue` whose moves are on only one way into it |
| 26 more packages, under another program | 6,578 | 3 | A nested `if` turned into conditional moves; a test that an earlier, equal one had settled |

Counts do not show order. The checks of [steps](stepping.md) and of variables found lines whose marked instruction had been hoisted above an earlier line's, or sunk below a later line's
stores. Such an instruction is no longer a line's place.

## What to do with a line that has no exact place

| Option | Why not, or why |
|---|---|
| Refuse it | 19% of optimised statements |
| Move to the nearest exact line | The nearest to the body of an `if` is the `if`, which runs more often |
| Have `lull build` leave a mark for each statement | Not built. By the compiler's source, an empty inlined call is dropped with its mark, and anything that lasts is an instruction in every statement. It would not help plain builds. |
| **Move to a statement of the same straight run, or else refuse** | 6.3% are refused, and the count is that of the line that was asked for |
| **Trap the branch into a body that only leaves, and test the flags** | 45 more of 8,345, but they are the `continue` and `break` that people ask for |

Refusing every inlined calculation would have refused any small helper. So the digest lists the calls that the source makes, by name, and
such a function is armed if each is still there, inlined or not. With no types, a namesake's missing call refuses it too.

## The same statement in another build

| Option | Why not, or why |
|---|---|
| Bind only in the build that it was set in | Ends every breakpoint at each deploy |
| Function and offset | Wrong as soon as a line is added above, in the function |
| **A hash of each line's tokens; keys over the line and its neighbours, each used only if it is unique on both sides** | Follows edits around it, and gives up on twins |

Libraries keep only a sum for each file, as hashes do not compress. With no source, the key is the function's code without its addresses.

## Plugins

Giving the reader, the plans and the store a list of builds for each process would have changed every call between them. Instead a process
with plugins runs another build: one file that holds the executable and then each plugin. Only the agent and the symbols know the difference.
The price is a copy of the executable for each set of plugins, and loading its symbols again.

A plugin lies too far from the trap's slots for a displacement, so those jump through a word, and borrow a register for a relative operand.

## With no source

The counters above had the source. On Caddy and CoreDNS, built with `-trimpath` and run away from their source, a loop's line had more hits than
the line before it. The same test with the source withheld (`-run ArmedLines/none`) then found 242 loop lines and one function literal that were miscounted.
A line that has a loop's test and its step is now armed on the way in. One with only the test looks the same as an `if` that leaves a bare `for`, so it is refused.
Over the four lists none differs, optimised (5,757 lines armed, 2,588 refused) or not (7,802 and 543).
