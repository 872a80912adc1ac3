package store

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"lull.example/fernhill/internal/member"
	"lull.example/fernhill/internal/message"
	"lull.example/fernhill/internal/record"
)

const schema = `
	create table if not exists slots (number bigint primary key, bookings bigint not null);
	create table if not exists bookings (customer text, id bigint, primary key (customer, id))`

// Postgres is a Store on PostgreSQL. The locks are row locks, and the server's
// own timeouts enforce LockLimit.
type Postgres struct {
	pool   *pgxpool.Pool
	record *record.Recorder

	mu     sync.Mutex
	lastID uint64
	open   map[message.Transaction]pgx.Tx
}

// OpenPostgres waits for the server at url, and creates the tables.
func OpenPostgres(ctx context.Context, url string, rec *record.Recorder) (*Postgres, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.MinConns, config.MaxConns = 4, 64
	for _, timeout := range []string{"lock_timeout", "idle_in_transaction_session_timeout"} {
		config.ConnConfig.RuntimeParams[timeout] = strconv.FormatInt(LockLimit.Milliseconds(), 10)
	}
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	const patience = time.Minute
	for began := time.Now(); ; {
		if _, err = pool.Exec(ctx, schema); err == nil {
			break
		}
		if time.Since(began) > patience || !member.Sleep(ctx, 100*time.Millisecond) {
			return nil, err
		}
	}
	return &Postgres{pool: pool, record: rec, lastID: uint64(time.Now().UnixNano()), open: map[message.Transaction]pgx.Tx{}}, nil
}

// Lock implements Store.
func (p *Postgres) Lock(ctx context.Context, slot message.Slot) (message.Transaction, error) {
	tx, err := p.pool.Begin(ctx)
	if err != nil {
		return message.Transaction{}, err
	}
	const lockRow = `insert into slots values ($1, 1) on conflict (number) do update set bookings = slots.bookings + 1`
	if _, err := tx.Exec(ctx, lockRow, slot.Number); err != nil {
		return message.Transaction{}, p.fail(tx, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastID++
	id := message.Transaction{ID: p.lastID}
	p.open[id] = tx
	// If the client never returns, learn the server's verdict and take back the connection.
	time.AfterFunc(5*LockLimit, func() {
		if tx := p.take(id); tx != nil {
			_ = p.fail(tx, tx.Conn().Ping(context.Background())) // nobody is waiting for the error
		}
	})
	return id, nil
}

// Commit implements Store.
func (p *Postgres) Commit(ctx context.Context, commit message.Commit) (message.Done, error) {
	tx := p.take(commit.Transaction)
	if tx == nil {
		return message.Done{}, ErrAborted
	}
	_, err := tx.Exec(ctx, `insert into bookings values ($1, $2) on conflict do nothing`, commit.Write.Customer, commit.Write.Order)
	if err == nil {
		err = tx.Commit(ctx)
	}
	if err != nil {
		return message.Done{}, p.fail(tx, err)
	}
	return message.Done{}, nil
}

func (p *Postgres) take(id message.Transaction) pgx.Tx {
	p.mu.Lock()
	defer p.mu.Unlock()
	tx := p.open[id]
	delete(p.open, id)
	return tx
}

// fail rolls a transaction back, and records an abort if a timeout was the cause.
func (p *Postgres) fail(tx pgx.Tx, cause error) error {
	const lockTimeout, idleTimeout = "55P03", "25P03"
	_ = tx.Rollback(context.Background()) // fails if the server has already hung up
	if e, ok := errors.AsType[*pgconn.PgError](cause); ok && (e.Code == lockTimeout || e.Code == idleTimeout) {
		p.record.Incident(record.Abort, "PostgreSQL: %s", e.Message)
		return ErrAborted
	}
	return cause
}

// List implements Store.
func (p *Postgres) List(ctx context.Context, span message.Span) ([]uint64, error) {
	rows, err := p.pool.Query(ctx, `select id from bookings where customer = $1 and id between $2 and $3`, span.Customer, span.From, span.To)
	if err != nil {
		return nil, err
	}
	return pgx.CollectRows(rows, pgx.RowTo[uint64])
}
