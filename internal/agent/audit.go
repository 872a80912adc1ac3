package agent

import (
	"context"

	"lull.example/lull/internal/api"
	"lull.example/lull/internal/base/store"
	"lull.example/lull/internal/hostapi"
)

func auditCopy(page hostapi.AuditPage) store.Log[[]byte] {
	return store.Log[[]byte]("audit-" + page.Identity)
}

func (a *agent) dropAudit(_ context.Context, page hostapi.AuditPage) (api.None, error) {
	return api.None{}, a.db.Update(auditCopy(page).Drop)
}

func (a *agent) giveAudit(_ context.Context, request hostapi.AuditPage) (hostapi.AuditPage, error) {
	return store.Read(a.db, func(tx *store.Tx) hostapi.AuditPage {
		page, size := hostapi.AuditPage{Sealed: map[uint64][]byte{}}, 0
		for index, sealed := range auditCopy(request).After(tx, request.Last) {
			if page.Sealed[index], size = sealed, size+len(sealed); len(page.Sealed) == hostapi.AuditPageEntries || size > hostapi.AuditPageBytes {
				break
			}
		}
		return page
	})
}
