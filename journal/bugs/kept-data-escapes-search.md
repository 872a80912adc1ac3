# Kept data was missed behind a named result, a sum or a whole struct

- **Found by** a model tester of the connectors. The last row was found by a test of the second.
- **How it showed.** A consumer worked on a colleague's kept order. A user's `--mine` fired on it, and the stack named her sender.

| The search missed | Fix |
|---|---|
| A bare `return`, and a result through `take(&out)` | Both carry what the helper has read. |
| `totals[key] += n`, `maps.Copy`, and `Add` of `url.Values` | Each keeps its key, as `++` does. |
| `json.Marshal(report)`, with kept data in a field | Another package that takes a struct as `any` reads all its fields, unless it is the standard log or a context. |
| `x.id = id`, a setter or a local buffer, and then `last = x` | A value of the turn has the data that any part of it is given. |
| `last = order{user: name}` | A literal with keys has its values' data. |

- **Cost.** Such turns have no sender and no tag from there on. That includes one which only reads a total by another key, if its package lists a map of that type.
- **Test.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept` in internal/weave/keep.
