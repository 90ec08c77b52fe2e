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

// backingOf returns a table's backing and, if that is a pack, its file's extent there.
func (e *Engine) backingOf(table pebble.SSTableInfo) (backing, extent) {
	if file, err := e.fileOf(table); err == nil && file.IsExternal() {
		attached := parseExtent(file.Remote.CustomObjectName)
		return backing{pack: attached.pack}, attached
	}
	return backing{local: uint64(table.BackingSSTNum)}, extent{}
}

// A wastefulFile is dead enough for the wastePolicy. The data in spans keeps it on disk.
type wastefulFile struct {
	spans []keys.Span
	// live is what a rewrite copies: all that lies in spans, in this file and in those above and below it.
	live int64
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

func (e *Engine) wastefulFiles() (files []wastefulFile, failures error) {
	quietBefore := e.packs.quietFiles()
	levels, err := e.data.SSTables()
	if err != nil {
		return nil, err
	}
	live := make(map[backing]int64)
	// Pebble gives a part of a file that lacks its size properties a size near 2^63. Only a rewrite ends that.
	missized := make(map[backing]bool)
	runs := make(map[backing][]keys.Span) // of neighbouring tables with one backing
	for _, tables := range levels {
		var previous backing
		for _, table := range tables {
			b, attached := e.backingOf(table)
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
		default:
			// A small table of scattered writes lies over gigabytes of other files. It is left to Pebble's compactions.
			switch others, err := e.storedBeside(b, spans...); {
			case err != nil:
				failures = errors.Join(failures, err)
			case missized[b]:
				files = append(files, wastefulFile{spans, size + others})
			case policy.worth(size-live[b], size+others):
				files = append(files, wastefulFile{spans, live[b] + others})
			}
		}
	}
	return files, failures
}

// storedBeside returns the bytes that files other than b hold in spans, dead or alive.
func (e *Engine) storedBeside(b backing, spans ...keys.Span) (stored int64, _ error) {
	for _, span := range spans {
		levels, err := e.sizesByLevel(e.ctx, span, b)
		if err != nil {
			return 0, err
		}
		for _, level := range levels {
			stored += level.Stored
		}
	}
	return stored, nil
}

// usedBackings returns the files that the current tables are parts of.
func (e *Engine) usedBackings() (map[backing]bool, error) {
	levels, err := e.data.SSTables()
	used := map[backing]bool{}
	for _, table := range slices.Concat(levels...) {
		b, _ := e.backingOf(table)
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
