package coordinator

import (
	"context"
	"maps"
	"slices"

	"github.com/longshore-db/longshore/internal/coordinator/catalog"
	"github.com/longshore-db/longshore/internal/coordinator/keptlog"
	"github.com/longshore-db/longshore/internal/keeper"
	"github.com/longshore-db/longshore/internal/keeper/keeperpb"
)

// KeptLineages returns the lineages of which a disk has kept a catalog.
func KeptLineages(ctx context.Context, disk keeper.Disk) ([]uint64, error) {
	store, err := keeper.Read(disk)
	if err != nil {
		return nil, err
	}
	kept, err := store.List(ctx)
	return slices.Sorted(maps.Keys(kept.GetCopies())), err
}

// KeptCatalog returns the catalog of a lineage as far as a disk has kept it, or nil if it never has. It changes nothing.
func KeptCatalog(ctx context.Context, disk keeper.Disk, lineage uint64) (*catalog.Catalog, error) {
	store, err := keeper.Read(disk)
	if err != nil {
		return nil, err
	}
	kept, err := store.Describe(ctx, &keeperpb.Target{Disk: disk.DiskID(), Lineage: lineage})
	if kept.GetLast() == nil {
		return nil, err
	}
	source := &keptlog.Recovery{Source: &keeperpb.Keeper{Disk: disk.DiskID()}, Copy: kept}
	copied := newScratch()
	err = keptlog.ReadCopy(ctx, copied.state, source, func(*keeperpb.Keeper) keeper.Service { return store })
	return copied.catalog, err
}
