# The page as a debugger

## The problem

The page only read, listed the newest 1,000 hits, and rebuilt a hit's view after each `set`, step or outage. That threw away the focus, the typed expression and every opened value.
Each list guarded its own part in its own way, by comparing JSON or by remembering a frame's number.

## Keeping the user's place

| Option | Why, or why not |
|---|---|
| Save and restore focus, text, scroll and open values around each rebuild | Not built. Every new control needs its own case, and a text selection or a half-typed composition cannot be restored. |
| Preact or lit | Not built. `go build` must make the whole product, so it would mean a copy of the library in the tree. lit also parses templates as markup, which the page's policy forbids. |
| Describe the page on each change, and patch the difference | Chosen. The patcher has 90 lines, and no view has code for focus. |

Data comes through named slots. A slot keeps its old answer, dimmed, while a new one loads, so elements survive a step. Picking another frame names other slots,
so one frame's values never stand under another's name. A step renumbers frames, so the picked one is found again by its process, function and height.

## Searching hits

The log has indexes by breakpoint, owner and trace. Indexes by group, process and kind would double the index writes of every hit, and need a migration.
So a search by those alone reads backward, 5,000 entries a call, and the page goes on until it has a screenful. After that it asks only for what is newer than its cursor, newest first,
so a logpoint with thousands of hits a second costs a viewer 50 rows a poll.
A search by kind through 42,000 hits took 0.85 s in the browser, on two cores, with or without 2,000 more arriving each second. A full log of 2 million was not tried; at that rate it takes 40 s.

## No stops from the page

A prompt or an editor is a session, whose hold ends when it goes. Browsers slow the timers of hidden tabs, so a tab cannot be told from one that has vanished.
Snapshots and records need no session.

## The operator's certificate

One port serves browsers, which check a name, and lull, which checks a key. The handshake tells them apart: lull offers its own ALPN protocol.
The exception is a follower that forwards a browser's call over plain HTTPS, so it sends a reserved server name.
