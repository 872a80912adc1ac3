package inspect

// A database takes no caller context, but its driver's frames say which server a goroutine waits for, and with what.

import (
	"cmp"
	"go/types"
	"net"
	"slices"
	"strconv"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/textcut"
	"lull.example/lull/internal/reader/expr"
	"lull.example/lull/internal/reader/stack"
)

// drivers has the kind of server that a function talks to, by how its name begins.
var drivers = map[string]string{
	"github.com/jackc/pgx/":           "PostgreSQL",
	"github.com/lib/pq.":              "PostgreSQL",
	"github.com/go-sql-driver/mysql.": "MySQL",
	"github.com/redis/go-redis/":      "Redis",
}

// queries has an expression for the pending query, by how a function's name ends.
var queries = map[string]string{
	"database/sql.(*DB).queryDC":        "query",
	"database/sql.(*DB).execDC":         "query",
	"database/sql.(*Stmt).QueryContext": "s.query",
	"database/sql.(*Stmt).ExecContext":  "s.query",
	"pgx/v5.(*Conn).Exec":               "sql",
	"pgx/v5.(*Conn).Query":              "rows.sql",
	"pgx/v5.(*baseRows).Next":           "rows.sql",
	".(*baseClient).process":            "cmd.Args()",
	".(*baseClient)._process":           "cmd.Args()",
}

// outside returns the database that the goroutine waits for, if the frame at a depth is the one that reads from it.
func (st *still) outside(depth int) *api.Outside {
	if f := st.frames[depth]; f.Func == nil || f.Func.Name != "net.(*conn).Read" {
		return nil
	}
	var found api.Outside
	for above := depth + 1; above < len(st.frames) && st.isLibrary(st.frames[above]); above++ {
		name := st.frames[above].Func.Name
		for prefix, kind := range drivers {
			if strings.HasPrefix(name, prefix) {
				found.Kind = kind
			}
		}
		for suffix, source := range queries {
			if found.Query == "" && strings.HasSuffix(name, suffix) {
				found.Query = textOf(st.valueOf(above, source))
			}
		}
	}
	if found.Kind == "" {
		return nil
	}
	found.Address = addressOf(st.valueOf(depth, "c.fd.raddr"))
	return &found
}

func (st *still) isLibrary(f stack.Frame) bool {
	return f.Func != nil && (isPlumbing(f) || st.libraries.Contains(f.File))
}

// valueOf has no type if the expression cannot be read.
func (st *still) valueOf(depth int, source string) expr.Value {
	if _, v, err := st.scope(depth).evaluate(source, nil); err == nil {
		return v
	}
	return expr.Value{}
}

// textOf returns a string or a number, or a list of those with spaces between them. It is empty if that cannot be read.
func textOf(v expr.Value) string {
	const maxBytes, maxWords = 300, 8
	if v.Type != nil && types.IsInterface(v.Type) {
		v, _ = v.Dynamic()
	}
	if v.Type == nil {
		return ""
	}
	if list, ok := v.Type.Underlying().(*types.Slice); ok && types.IsInterface(list.Elem()) {
		count, _ := v.Len()
		var words []string
		for i := range min(count, maxWords) {
			word, _ := v.Index(i)
			if word.Type != nil {
				word, _ = word.Dynamic()
			}
			words = append(words, cmp.Or(wordOf(word, maxBytes), "?"))
		}
		if count > maxWords {
			words = append(words, "…")
		}
		return strings.Join(words, " ")
	}
	return wordOf(v, maxBytes)
}

func wordOf(v expr.Value, limit int64) string {
	if v.Type == nil {
		return ""
	}
	basic, _ := v.Type.Underlying().(*types.Basic)
	switch {
	case basic == nil:
	case basic.Info()&types.IsString != 0:
		text, _ := v.Bytes(limit)
		if size, _ := v.Len(); size > limit && text != nil {
			text = append(slices.Clip(textcut.Mend(text)), "…"...)
		}
		return strings.ToValidUTF8(string(text), "?")
	case basic.Info()&(types.IsInteger|types.IsUnsigned) == types.IsInteger:
		if n, err := v.Int(); err == nil {
			return strconv.FormatInt(n, 10)
		}
	}
	return ""
}

// addressOf takes a net.Addr.
func addressOf(v expr.Value) string {
	if v.Type != nil {
		v, _ = v.Dynamic()
	}
	if v.Type == nil {
		return ""
	}
	if name, err := v.Member("Name"); err == nil { // of a Unix socket
		return textOf(name)
	}
	ip, errIP := v.Member("IP")
	port, errPort := v.Member("Port")
	if errIP != nil || errPort != nil {
		return ""
	}
	bytes, err := ip.Bytes(net.IPv6len)
	if err != nil {
		return ""
	}
	return net.JoinHostPort(net.IP(bytes).String(), textOf(port))
}
