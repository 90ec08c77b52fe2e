package workload

import (
	"fmt"

	"github.com/longshore-db/longshore/internal/lab/gen"
)

// grouped gives a backup's tables to tenants, if the run has groups.
func (w *Workload) grouped(c gen.Config) gen.Config {
	if w.config.Grouped {
		c.TenantTables, c.UniformTables = 4, false
	}
	return c
}

// groups returns the group of each of the job's tables, or nil if it has none.
func (j *job) groups() map[string]string {
	if j.request.GroupBy == "" {
		return nil
	}
	groups := map[string]string{}
	for _, t := range j.tables {
		groups[t.name] = fmt.Sprint(j.request.Id, " group ", t.index/t.data.TenantTables)
	}
	return groups
}
