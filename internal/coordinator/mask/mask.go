// Package mask hides text whose name marks it as a credential, in replies to the roles look and snapshot and to coding agents.
// That prevents accidents. It is no boundary, since an expression can read the same bytes under another name: see package scope.
package mask

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/rpc"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/coordinator/access"
)

var defaultWords = Words{
	"accesskey", "apikey", "authorization", "cookie", "credential", "jwt", "passphrase", "passwd", "password", "privatekey", "secret", "sessionid", "signingkey", "token",
}

// Limits on the list.
const (
	maxWords     = 200
	shortestWord = 3
	longestWord  = 64
)

// A choice is the list as an administrator has left it, which may be empty.
type choice struct {
	IsMade bool  `json:"is_made"`
	Words  Words `json:"words"`
}

var choices = store.Table[choice]("masks")

const choiceKey = "words"

// A List is the fleet's words. It is safe for concurrent use.
type List struct {
	db       *store.DB
	words    atomic.Pointer[Words]
	changing sync.Mutex
}

// Open reads the list.
func Open(db *store.DB) (*List, error) {
	chosen, err := choices.Load(db, choiceKey)
	if !chosen.IsMade {
		chosen.Words = defaultWords
	}
	l := &List{db: db}
	l.words.Store(&chosen.Words)
	return l, err
}

// Apply is for a guard. It has the reply masked, if the caller is one whose replies are.
func (l *List) Apply(ctx context.Context) context.Context {
	who := access.CallerOf(ctx)
	if who.Role.Includes(api.RoleDebug) && !strings.HasPrefix(who.Session, api.AgentSession) {
		return ctx
	}
	return rpc.WithEdit(ctx, func(request, reply any) any { return l.words.Load().Reply(who.Name, request, reply) })
}

// Get answers api.GetMasks.
func (l *List) Get(context.Context, api.None) (api.MaskList, error) {
	return api.MaskList{Words: append([]string{}, *l.words.Load()...)}, nil
}

// Change answers api.ChangeMasks.
func (l *List) Change(ctx context.Context, change api.MaskChange) (api.MaskList, error) {
	l.changing.Lock()
	defer l.changing.Unlock()
	words, err := l.words.Load().with(change)
	if err != nil {
		return api.MaskList{}, err
	}
	record := access.AppendAudit(access.CallerOf(ctx).Name, "masks", strings.Join(words, " "))
	err = l.db.Update(func(tx *store.Tx) {
		choices.Put(tx, choiceKey, choice{IsMade: !slices.Equal(words, defaultWords), Words: words})
		record(tx)
	})
	if err != nil {
		return api.MaskList{}, err
	}
	l.words.Store(&words)
	return l.Get(ctx, api.None{})
}

// with returns a new list with a change.
func (w Words) with(change api.MaskChange) (Words, error) {
	if change.Reset {
		w = defaultWords
	}
	w = slices.Clone(w)
	for _, typed := range change.Remove {
		word, _ := fold(typed)
		i := slices.Index(w, word)
		if i < 0 {
			return nil, rpc.Errorf(rpc.NotFound, "%.80q is not among the masks; `lull masks` lists them", typed)
		}
		w = slices.Delete(w, i, i+1)
	}
	for _, typed := range change.Add {
		word, _ := fold(typed)
		if len(word) < shortestWord || len(word) > longestWord || strings.ContainsFunc(typed, func(r rune) bool { return r > '~' || !isNameByte(byte(r)) }) {
			return nil, rpc.Errorf(rpc.Invalid, "%.80q cannot be a mask: use %d to %d ASCII letters and digits, with any - or _, and no pattern", typed, shortestWord, longestWord)
		}
		w = append(w, word)
	}
	slices.Sort(w)
	if w = slices.Compact(w); len(w) > maxWords {
		return nil, rpc.Errorf(rpc.Invalid, "the list of masks has at most %d words", maxWords)
	}
	return w, nil
}
