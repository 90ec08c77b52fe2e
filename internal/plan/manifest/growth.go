package manifest

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/parallel"
	"github.com/longshore-db/longshore/internal/storage/repository"
)

// A change list or slice is compressed as a whole, and the table that a node makes of it block by block. So a recovery
// point's changes can grow many times over, and no manifest says how much. This file measures that on a sample.

const (
	// The sample has as many change sets as cost sampledBytes to read, within these limits. It has the largest besides.
	fewestSamples, mostSamples = 16, 256
	sampledBytes               = 32 << 20
	// requestBytes is what a request counts as.
	requestBytes = 64 << 10
	// A large change set is measured by evenly spaced runs of its records.
	runBytes = 128 << 10

	// Changes may go unmeasured only if they cannot take more than one part in so many of the room.
	unmeasuredShare = 100

	parallelSamples  = 16
	parallelDecodes  = 2 // each may hold backup.MaxListBytes
	longestMeasuring = 20 * time.Second
)

// A changeSet is the change lists of one data file, or the slices of one range.
type changeSet struct {
	// most is the size of its records. For lists that do not record that, it is about as large as they can be.
	most, stored, extents int64
	firstShard, endShard  int

	position int64          // of the data file
	slices   []backup.Slice // or nil
}

func listsOf(f *backup.File, position int64) changeSet {
	most := cmp.Or(f.Changes.ListBytes, int64(min(max(f.Bytes, f.Changes.BaseTotals.Bytes), backup.MaxListBytes)))
	return changeSet{most: max(most, 1), stored: f.StoredBytes() - f.Size, extents: int64(len(f.Changes.Lists)), position: position}
}

// countGrowth adds to each shard's stored bytes what its changes grow by, unless that cannot matter to room.
// lists are in the backup's order. The shards' edges stay, so the split does not depend on what the store serves.
// Changes that cannot be read count as they are stored; nodes report what is wrong with them.
func (m *Manifest) countGrowth(ctx context.Context, data backup.DataReader, lists []changeSet, room int64) error {
	if len(lists) == 0 && !m.HasSlices() || m.growthIsHarmless(lists, room) {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, longestMeasuring)
	defer cancel()
	// The two kinds are sampled apart, since most lists are far smaller than they could be.
	runs := slices.Concat(similarRuns(m.sliceSets()), similarRuns(m.withShards(lists)))
	ratios, decodes := make([]float64, len(runs)), make(chan struct{}, parallelDecodes)
	var measuring parallel.Group
	measuring.SetLimit(parallelSamples)
	for i, run := range runs {
		measuring.Go(func() error {
			sample := middleOf(run)
			extents, err := m.extentsOf(sample)
			if err != nil {
				return err
			}
			if size, err := sample.measure(limited, data, extents, decodes, sampledBytes/int64(len(runs))); err == nil {
				ratios[i] = float64(size-sample.stored) / float64(sample.most)
			}
			return nil
		})
	}
	if err := cmp.Or(measuring.Wait(), ctx.Err()); err != nil {
		return err
	}
	growth := make([]float64, len(m.Split.Shards))
	for i, run := range runs {
		for _, set := range run {
			for shard := set.firstShard; shard < set.endShard; shard++ {
				growth[shard] += ratios[i] * float64(set.most) / float64(set.endShard-set.firstShard)
			}
		}
	}
	for i := range growth {
		m.Split.Shards[i].Stored += int64(max(growth[i], 0))
	}
	return nil
}

// growthIsHarmless reports whether, even if no change compresses, room takes a whole copy and the changes are a tiny part of room.
// The next job is promised whatever room this one's shards do not count.
func (m *Manifest) growthIsHarmless(lists []changeSet, room int64) bool {
	var stored, most int64
	for _, shard := range m.Split.Shards {
		stored += shard.Stored
	}
	for _, set := range lists {
		most += set.most
	}
	for all := range m.slices.Each {
		for i := range all {
			most += all[i].Weight
		}
	}
	return stored+most <= room && most <= room/unmeasuredShare
}

// sliceSets returns the slices by range, in plan order.
func (m *Manifest) sliceSets() (sets []changeSet) {
	var table string // of the last set
	for i, shard := range m.Split.Shards {
		for _, t := range m.Tables[shard.FirstTable:][:shard.Tables] {
			for all := m.Slices(t.Name, shard.StartKey, shard.EndKey); len(all) > 0; {
				set := changeSet{firstShard: i, endShard: i + 1}
				for ; int(set.extents) < len(all) && bytes.Equal(all[set.extents].Start, all[0].Start); set.extents++ {
					set.most, set.stored = set.most+all[set.extents].Weight, set.stored+all[set.extents].Size
				}
				set.slices, all = all[:set.extents], all[set.extents:]
				if last := len(sets) - 1; last >= 0 && table == t.Name && bytes.Equal(sets[last].slices[0].Start, set.slices[0].Start) {
					sets[last].endShard = i + 1 // the range spans shards
				} else {
					sets, table = append(sets, set), t.Name
				}
			}
		}
	}
	return sets
}

// withShards tells each of the lists its shard, and returns them.
func (m *Manifest) withShards(lists []changeSet) []changeSet {
	assign := func(shard int, firstFile, files int64) {
		i, _ := slices.BinarySearchFunc(lists, firstFile, func(set changeSet, position int64) int { return cmp.Compare(set.position, position) })
		for ; i < len(lists) && lists[i].position < firstFile+files; i++ {
			lists[i].firstShard, lists[i].endShard = shard, shard+1
		}
	}
	for i, shard := range m.Split.Shards {
		if shard.Piece {
			assign(i, shard.FirstFile, shard.Files)
			continue
		}
		for _, t := range m.Tables[shard.FirstTable:][:shard.Tables] {
			assign(i, t.FirstFile, t.Files)
		}
	}
	return lists
}

// similarRuns divides change sets into runs of neighbours, each of which gets one sample. If they are few, each is a run.
func similarRuns(sets []changeSet) (runs [][]changeSet) {
	var most, cost int64
	for _, set := range sets {
		most, cost = most+set.most, cost+set.stored+set.extents*requestBytes
	}
	samples := min(max(sampledBytes*int64(len(sets))/max(cost, 1), fewestSamples), mostSamples)
	if int64(len(sets)) <= samples {
		return slices.Collect(slices.Chunk(sets, 1))
	}
	for len(sets) > 0 {
		n := 1
		for sum := sets[0].most; n < len(sets) && sum+sets[n].most <= most/samples; n++ {
			sum += sets[n].most
		}
		runs, sets = append(runs, sets[:n]), sets[n:]
	}
	return runs
}

// middleOf returns the change set that has the middle byte of a run.
func middleOf(run []changeSet) changeSet {
	var left int64
	for _, set := range run {
		left += set.most
	}
	for left /= 2; left >= run[0].most && len(run) > 1; run = run[1:] {
		left -= run[0].most
	}
	return run[0]
}

func (m *Manifest) extentsOf(set changeSet) (extents []backup.Extent, _ error) {
	if set.slices != nil {
		for i := range set.slices {
			extents = append(extents, set.slices[i].Extent)
		}
		return extents, nil
	}
	files, _, err := m.Files(set.position, 1)
	if err != nil {
		return nil, err
	}
	for _, list := range files[0].Changes.GetLists() {
		extents = append(extents, repository.ExtentOf(list))
	}
	return extents, nil
}

// measure returns the size of the change set as a table, of whose records it compresses about so many bytes.
func (set changeSet) measure(ctx context.Context, data backup.DataReader, extents []backup.Extent, turns chan struct{}, budget int64) (int64, error) {
	data, err := data.Prefetch(ctx, extents)
	if err != nil {
		return 0, err
	}
	turns <- struct{}{}
	defer func() { <-turns }()
	if set.slices != nil {
		changes, err := data.ReadSlices(ctx, set.slices)
		if err != nil {
			return 0, err
		}
		return tableSize(budget, func(yield func(*backup.Record) bool) {
			for i := 0; i < len(changes) && yield(&changes[i].Record); i++ {
			}
		})
	}
	lists, err := data.ReadLists(ctx, extents...)
	if err != nil {
		return 0, err
	}
	return tableSize(budget, func(yield func(*backup.Record) bool) {
		records := backup.Merge(lists...)
		for r := records.Next(); r != nil && yield(r); r = records.Next() {
		}
	})
}

// tableSize returns the size of a table with the backup's compression. If the records have over budget bytes, it goes by some of them.
func tableSize(budget int64, records iter.Seq[*backup.Record]) (int64, error) {
	var all, passed, taken int64
	for r := range records {
		all += int64(len(r.Key) + len(r.Value))
	}
	table, stride := backup.NewFileWriterWith(io.Discard, backup.WriterOptions()), all/max(budget, runBytes)+1
	for r := range records {
		size := int64(len(r.Key) + len(r.Value))
		if passed/runBytes%stride == 0 {
			if err := table.Add(r.Key, r.Value); err != nil {
				table.Abort()
				return 0, err
			}
			taken += size
		}
		passed += size
	}
	f, err := table.Finish("a sample")
	return f.Size * all / max(taken, 1), err
}
