package agent

import (
	"context"
	"maps"
	"slices"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

// keptAuditBytes is the coordinator's own limit, with room for the seals.
const keptAuditBytes = 384 << 20

func auditCopy(page hostapi.AuditPage) store.Log[[]byte] {
	return store.Log[[]byte]("audit-" + page.Identity)
}

func (a *agent) keepAudit(_ context.Context, page hostapi.AuditPage) (api.None, error) {
	return api.None{}, a.db.Update(func(tx *store.Tx) {
		for _, index := range slices.Sorted(maps.Keys(page.Sealed)) {
			auditCopy(page).PutWithin(tx, index, page.Sealed[index], keptAuditBytes)
		}
	})
}

func (a *agent) giveAudit(_ context.Context, request hostapi.AuditPage) (hostapi.AuditPage, error) {
	return store.Read(a.db, func(tx *store.Tx) hostapi.AuditPage {
		page, size := hostapi.AuditPage{Sealed: map[uint64][]byte{}, Last: auditCopy(request).Last(tx)}, 0
		for index, sealed := range auditCopy(request).After(tx, request.Last) {
			if page.Sealed[index], size = sealed, size+len(sealed); len(page.Sealed) == hostapi.AuditPageEntries || size > hostapi.AuditPageBytes {
				break
			}
		}
		return page
	})
}
