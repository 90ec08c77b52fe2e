package gen

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// TenantSeparator ends the tenant's part of a table's name.
const TenantSeparator = "/"

// tenantBytes shares the stored bytes among tenants' tables. It returns the sizes, largest first, and
// each table's position among them.
func (d *Dataset) tenantBytes() (bytes []float64, ranks []int) {
	n := d.TenantTables
	tenantRanks := rand.New(rand.NewPCG(d.Seed, 1)).Perm((d.Tables + n - 1) / n)
	weights, tables := make([]float64, d.Tables), make([]int, d.Tables)
	var sum float64
	for t := range weights {
		tables[t], weights[t] = t, math.Pow(3, -float64(t%n))/float64(tenantRanks[t/n]+1)
		sum += weights[t]
	}
	slices.SortStableFunc(tables, func(a, b int) int { return cmp.Compare(weights[b], weights[a]) })
	smallest := d.sizes.smallest()
	spare := d.totalBytes() - smallest*float64(d.Tables)
	ranks = make([]int, d.Tables)
	for rank, t := range tables {
		bytes, ranks[t] = append(bytes, smallest+spare*weights[t]/sum), rank
	}
	return bytes, ranks
}
