//go:build unhooked

package main

// `lull build` leaves such a notice where its hooks do not fit a library. The pointer puts it in the section that lull searches.
var notice = struct {
	text [26]byte
	kept *byte
}{text: [...]byte{'l', 'u', 'l', 'l', ' ', 'h', 'a', 's', ' ', 'n', 'o', ' ', 'h', 'o', 'o', 'k', 's', ' ', 'i', 'n', ' ', 'N', 'A', 'T', 'S', '\n'}}

func init() { notice.kept = &notice.text[0] }
