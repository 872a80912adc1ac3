// Command clerk serves one request of its own over HTTPS, for which it asks PostgreSQL over TLS. A test knows its lines.
package main

import (
	"database/sql"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"

	_ "github.com/jackc/pgx/v5/stdlib"
)

var db *sql.DB

func count(w http.ResponseWriter, r *http.Request) {
	ctx, isTLS, sum := r.Context(), false, 0
	check(db.QueryRowContext(ctx, "select ssl from pg_stat_ssl where pid = pg_backend_pid()").Scan(&isTLS))
	tx := must(db.BeginTx(ctx, nil))
	rows := must(tx.QueryContext(ctx, "select n, repeat('x', 9000) from generate_series(1, $1::int) n", 3))
	for rows.Next() { // each row needs another read
		var n int
		var padding string
		check(rows.Scan(&n, &padding))
		sum += n * len(padding)
	}
	check(rows.Err())
	check(tx.Commit())
	fmt.Fprint(w, isTLS, " ", sum)
}

func main() {
	db = must(sql.Open("pgx", "postgres://fernhill@"+os.Args[1]+"/postgres?sslmode=require"))
	server := httptest.NewTLSServer(http.HandlerFunc(count))
	response := must(server.Client().Get(server.URL)) //nolint:bodyclose // it is the only request, and is read to its end
	fmt.Println(string(must(io.ReadAll(response.Body))))
	select {}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
