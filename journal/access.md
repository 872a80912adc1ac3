# Limiting who reads what

## The problem

A model tester with the role `snapshot` read a colleague's session token and a database's password. Roles said what a user could do to the fleet, and nothing said where.

## Groups

A ticket's claim has a list of groups. Its proof is derived under another purpose than a plain ticket's, since an older coordinator would have taken `ada:cart` for a name and admitted it everywhere.
`lull invite` checks that the ticket it gets has the groups, since an older coordinator drops the field in silence.

| Option | Why not, or why |
|---|---|
| Filter every reply by reflection | It cannot scope a request. `print --frame 7` has a reply with no group in it, and a step or a `set` acts before it replies. |
| Check where a reader is called | One reading of a stop is shared by all users, and a stack must pass through another group's frames to reach the user's own callers. |
| A second set of routes | Each would repeat its guards, and the two could drift. |
| **A filter for each route, which the guard looks up** | Chosen. A route with no filter is refused, so a new one is closed until someone says how it is scoped. |

Handlers that turn a name or an index into a process check the process that they found, and not the name, which may pass to another group's process meanwhile.
Frames are hidden before one is picked by its index, so `locals`, `print`, `set` and what-ifs need no rule of their own.

- **Other groups' hits stay in the list, emptied.** Dropping them would have broken pages and cursors, and hidden that a colleague's stop is what holds the fleet.
- **`*` is narrowed, and not refused,** since the prompt and editors set every breakpoint on it. Hosts get the groups with the breakpoint, and with each step's course.
- **A private copy leaves other groups' processes out.** Hiding only the frames would let a what-if run another service's code on its memory, with chosen input, and show the reply.
- **A snapshot with another group's process cannot be saved.** A file without those members would need a second writer of the format. Snapshots still copy such callers, since a colleague may read them.
- **On Kubernetes, a group counts only while its user may exec in every namespace that has a pod of it.** The first idea, each group with a pod in the user's namespaces, is unsound: a pod chooses its group by an annotation, so it could name any.
  The name of a workload with no pod can still be taken. Closing that needs the namespace in every process, hit and breakpoint, which changes what a group is. The rules ran against client-go's fakes, and not on a cluster.

No speed was measured. A ticket with no groups costs one comparison in the guard, and one for each stack.

## Masks

| Option | Why not, or why |
|---|---|
| Mask in the reader, as it writes a value | It knows types and names exactly. But a stop's stack is read once for all users, a logpoint's message is stored once, and calls' bodies and errors never pass through it. Each would need two copies, and a change of the list would not reach stored hits. |
| Mask in each front end | The page, Delve's clients and scripts would each need it. |
| Guess from the value, as by its entropy | It hides ids and hashes, which people debug with. |
| **Mask each reply in the coordinator** | Chosen. One scanner reads lull's own lines and JSON, and a few patterns read the text inside strings. It finds variables, hits and calls by their types, so a new route is masked with no more code. |

- **A logpoint's message has no names in it.** `{token}` is only the token. So the reader records where each text came from, which adds the expression and two numbers to a stored hit, for each value that is not a number.
- **Only text is masked.** `maxTokens: 4096` is worth seeing, and so is a password that is empty.
- **`name: word` in prose is left alone,** unless it begins a later line as a header does. Go's errors are written that way, as in "jwt: the token has expired".
- **Two masked values look equal,** so `steps --changes` would have said that a token never changed. It refuses instead.
- **A coding agent is known by its session's id,** since a call's head is a fixed array. An agent with a shell can leave that out, which is one more reason why masks are no boundary.

## What a model tester found

| Found | Cause, and fix |
|---|---|
| A context's value showed once the context was expanded | Its name is in a sibling field, `key`. A `Name` or `Key` now marks the `Value` beside it. |
| `stepout` showed a result named `token` | Results were only numbered. They now carry their names. |
| `status` named a line in a closed group | A failed step's notice has its destination. A ticket with groups gets the notice with no reason. |
| A private step that stopped short of a closed caller had an id that colleagues could not read | The same moves led them on into the caller. The id now says that the move stays in its process. |
| A step at the end of a handler lost the stop, if the caller was closed | It was failed, as for a lost host. It now ends where it is, as with no caller. |

Groups and masks added about 1648 lines of Go outside tests, and removed about 148. The cost of masking a reply was not measured.
