package hitlog

import (
	"cmp"
	"strings"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
)

// Mark adds to a page what a follower needs to tell new hits from old ones in another order.
func Mark(tx *store.Tx, list *api.HitList, request api.HitsRequest) {
	if request.Marks && !list.More {
		list.Marks = api.Marks{}
		for key, last := range store.Table[uint64](versions).From(tx, "") {
			host, _, _ := strings.Cut(key, "\x00")
			list.Marks[Run(store.Number(key)).on(host)] = last
		}
	}
	if !request.Writes && !list.Restarted {
		return
	}
	var s *span
	ids := idsIn(tx)
	for _, hit := range list.Hits {
		index := ids.indexOf(hit.ID)
		if index == 0 {
			index = batchAround(tx, hit.ID)
		}
		if !s.has(index) {
			s = spanAt(tx, index)
		}
		first := api.Marks{}
		for _, w := range s.at(index).Writes {
			log := w.Run.on(w.Host)
			first[log] = min(cmp.Or(first[log], w.Number), w.Number)
		}
		list.Writes = append(list.Writes, first)
	}
}
