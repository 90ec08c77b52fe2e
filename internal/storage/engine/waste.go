package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// This file finds the files of which much is dead, because tables were dropped or spans replaced.

// backing is a pack or a local table that tables of the data database are parts of.
type backing struct {
	pack  uint64 // zero for a local table
	local uint64
}

// backings holds the extent of each attached file, by its number.
type backings map[uint64]extent

func (e *Engine) backings() backings {
	extents := backings{}
	for _, object := range e.data.ObjProvider().List() {
		if object.IsExternal() {
			extents[uint64(object.DiskFileNum)] = parseExtent(object.Remote.CustomObjectName)
		}
	}
	return extents
}

// of returns a table's backing and, if that is a pack, its file's extent there.
func (extents backings) of(table pebble.SSTableInfo) (backing, extent) {
	if attached := extents[uint64(table.BackingSSTNum)]; attached.pack != 0 {
		return backing{pack: attached.pack}, attached
	}
	return backing{local: uint64(table.BackingSSTNum)}, extent{}
}

// A wastefulFile is dead enough for the wastePolicy. The data in spans keeps it on disk.
type wastefulFile struct {
	spans []keys.Span
	live  int64
}

// rewriteWasteful frees the wasteful files, a few at a time and those with the least to copy first.
func (e *Engine) rewriteWasteful() error {
	files, failures := e.wastefulFiles()
	slices.SortFunc(files, func(a, b wastefulFile) int { return cmp.Compare(a.live, b.live) })
	for len(files) > 0 && e.ctx.Err() == nil {
		policy := e.wastePolicy()
		if files[0].live > policy.spare { // half a rewrite would free nothing
			e.janitor.lookAgain()
			e.janitor.remind()
			break
		}
		spans, live := files[0].spans, files[0].live
		for files = files[1:]; len(files) > 0 && live+files[0].live <= policy.step(); files = files[1:] {
			spans, live = append(spans, files[0].spans...), live+files[0].live
		}
		failures = errors.Join(failures, e.rewriteSpans(spans))
	}
	return failures
}

func (e *Engine) wastefulFiles() (files []wastefulFile, _ error) {
	quietBefore := e.packs.quietFiles()
	levels, err := e.data.SSTables()
	if err != nil {
		return nil, err
	}
	extents := e.backings()
	live := make(map[backing]int64)
	// Pebble gives a part of a file that lacks its size properties a size near 2^63. Only a rewrite ends that.
	missized := make(map[backing]bool)
	runs := make(map[backing][]keys.Span) // of neighbouring tables with one backing
	for _, tables := range levels {
		var previous backing
		for _, table := range tables {
			b, attached := extents.of(table)
			if table.Virtual {
				span := keys.Span{Start: table.Smallest.UserKey, End: successor(table.Largest.UserKey)}
				if b == previous {
					last := &runs[b][len(runs[b])-1]
					*last = hull(*last, span)
				} else {
					runs[b] = append(runs[b], span)
				}
				live[b] += int64(table.Size)
				missized[b] = missized[b] || b.pack != 0 && table.Size > uint64(attached.size)
			}
			previous = b
		}
	}
	policy, quiet := e.wastePolicy(), e.packs.quietFiles()
	for b, spans := range runs {
		size := e.sizeOf(b)
		switch opened, ok := quietBefore[b.pack]; {
		case !missized[b] && !policy.worth(size-live[b], size):
		case b.pack != 0 && (!ok || quiet[b.pack] != opened):
			e.janitor.lookAgain() // what seems dead may be about to be attached
		case missized[b]:
			files = append(files, wastefulFile{spans, size})
		default:
			files = append(files, wastefulFile{spans, live[b]})
		}
	}
	return files, nil
}

// usedBackings returns the files that the current tables are parts of.
func (e *Engine) usedBackings() (map[backing]bool, error) {
	levels, err := e.data.SSTables()
	backings, used := e.backings(), map[backing]bool{}
	for _, table := range slices.Concat(levels...) {
		b, _ := backings.of(table)
		used[b] = true
	}
	return used, err
}

// sizeOf returns the size of a backing's file, or 0 if it has gone.
func (e *Engine) sizeOf(b backing) int64 {
	path := e.packs.path(b.pack)
	if b.pack == 0 {
		path = e.fs.PathJoin(e.path(dataDir), fmt.Sprintf("%06d.sst", b.local))
	}
	info, err := e.fs.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}
