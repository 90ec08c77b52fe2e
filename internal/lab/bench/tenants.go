package bench

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/plan"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// tenantsOverAllowed is the mean time until a tenant is whole, over 1.15 times the best possible plus a second.
const tenantsOverAllowed = "tenants_over_allowed"

// addTenants adds the variant of even that restores a service's tenants.
func addTenants(add adder, even Scenario) {
	s := even
	s.Data.Tables, s.Data.TenantTables, s.steer = 8000, 4, restoreTenants
	add("tenants", "2,000 Zipf-sized tenants of four tables, with --group-by", s,
		atMost(floorRatio, 1.08), atMost(tenantsOverAllowed, 1), atMost(forecastOverAllowed, 1))
}

// restoreTenants groups the job's tables by tenant, and compares the mean time until a tenant is whole
// with that of loading the tenants one by one at the floor's rate, smallest first.
func restoreTenants(r *run, request *api.RestoreRequest) func(context.Context) (map[string]float64, error) {
	request.GroupBy = gen.TenantSeparator
	return func(ctx context.Context) (map[string]float64, error) {
		start := time.Now()
		forecasts := r.collectForecasts(ctx)
		tables, err := r.jobTables()
		if err != nil {
			return nil, err
		}
		opened, bytes := map[string]float64{}, map[string]float64{}
		for _, t := range tables {
			tenant := plan.GroupName(t.Name, gen.TenantSeparator)
			opened[tenant] = math.Max(opened[tenant], time.UnixMilli(t.OpenedUnixMs).Sub(start).Seconds())
			bytes[tenant] += float64(t.Bytes)
		}
		var mean float64
		var sizes []float64
		for tenant, seconds := range opened {
			mean, sizes = mean+seconds/float64(len(opened)), append(sizes, bytes[tenant])
		}
		best := meanShareDone(sizes) * r.scenario.Floor(r.Bytes).Seconds()
		figures := judgeForecasts(forecasts, tables)
		figures["tenant_mean_seconds"], figures["tenant_best_seconds"], figures[tenantsOverAllowed] = mean, best, mean/(1.15*best+1)
		return figures, nil
	}
}

// meanShareDone returns the mean share of all the work that is done when an item is, smallest first.
func meanShareDone(sizes []float64) float64 {
	var done, sum float64
	for _, size := range slices.Sorted(slices.Values(sizes)) {
		done += size
		sum += done
	}
	return sum / done / float64(len(sizes))
}

func (r *run) jobTables() (tables []*api.JobTable, _ error) {
	ctx, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	stream, err := r.Admin.ListJobTables(ctx, &api.ListJobTablesRequest{Id: jobID})
	if err != nil {
		return nil, err
	}
	err = rpc.Receive(stream, func(page *api.ListJobTablesResponse) { tables = append(tables, page.Tables...) })
	return tables, err
}
