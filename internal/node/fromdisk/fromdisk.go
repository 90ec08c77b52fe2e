// Package fromdisk reads tables from the data folders of stopped nodes, without a cluster and without changing the folders.
package fromdisk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/node/shard"
	"github.com/longshore-db/longshore/internal/pb"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// Folders is some data folders of one cluster. Each key is read from the one that has its latest copy.
type Folders struct {
	// Warnings name damage that may have lost writes, although the pairs can be read.
	Warnings []string
	// Cluster and Lineage are those of the catalog which the nodes followed.
	Cluster, Lineage uint64

	disks   []*disk
	held    keys.Set
	sources map[string]offer // by the start of each span of held
	ids     map[uint64]bool  // of the tables that any copy shows: true if a chosen one does
	dropped keys.Set
	// The parts of held that may lack acknowledged writes, and those that are of unfinished restores.
	unsure, unpublished keys.Set
}

type disk struct {
	*engine.Stopped
	*node.Contents
	dir string
}

// Open reads what the folders hold. A coordinator's may be among them, and adds no pairs.
func Open(dirs []string) (_ *Folders, err error) {
	f := &Folders{sources: map[string]offer{}, ids: map[uint64]bool{}}
	defer func() {
		if err != nil {
			err = errors.Join(err, f.Close())
		}
	}()
	var first *disk // with data
	for _, dir := range dirs {
		d, err := f.add(dir)
		if err != nil {
			return nil, err
		}
		if len(d.Copies)+len(d.LateLogs)+len(d.DatalessLogs) == 0 {
			continue
		}
		if first = cmp.Or(first, d); d.Cluster != first.Cluster || d.Lineage != first.Lineage {
			return nil, fmt.Errorf("%s and %s have followed different catalogs, so their data cannot be merged; export them apart", first.dir, dir)
		}
	}
	if !slices.ContainsFunc(f.disks, func(d *disk) bool { return len(d.Copies) > 0 }) {
		if unread := f.Unread(); len(unread) > 0 {
			return nil, errors.New(unread[0])
		}
		for _, dir := range dirs {
			if aside := engine.SetAsideIn(dir); len(aside) > 0 {
				return nil, fmt.Errorf("no shard's data is there, but some was set aside; give --from-disk %s", aside[0])
			}
		}
		return nil, errors.New("no shard's data is there; give the data folders of nodes that held some")
	}
	f.chooseCopies()
	f.Cluster, f.Lineage = first.Cluster, first.Lineage
	return f, nil
}

// Unread names the folders that have a copy which cannot be read yet, and says what to do.
func (f *Folders) Unread() (notes []string) {
	for _, d := range f.disks {
		if d.Installing {
			notes = append(notes, d.dir+" has a copy of a shard that its node had yet to install; to read it, start that node, even with no other process running, and stop it again")
		}
	}
	return notes
}

// Includes reports whether the latest history that the folders know, which may be that of a catalog among them, has a term up to a revision.
func (f *Folders) Includes(kept []*pb.Term, term, revision uint64) bool {
	for _, d := range f.disks {
		if len(d.Terms) > 0 && (len(kept) == 0 || d.Terms[len(d.Terms)-1].First > kept[len(kept)-1].First) {
			kept = d.Terms
		}
	}
	return term != 0 && pb.IncludesTerm(kept, math.MaxUint64, term, revision)
}

// Disks yields each folder's path and storage.
func (f *Folders) Disks(yield func(string, *engine.Stopped) bool) {
	for _, d := range f.disks {
		if !yield(d.dir, d.Stopped) {
			return
		}
	}
}

func (f *Folders) add(dir string) (*disk, error) {
	stopped, err := engine.OpenStopped(dir)
	if err != nil {
		return nil, err
	}
	d := &disk{Stopped: stopped, Contents: new(node.Contents), dir: dir}
	if f.disks = append(f.disks, d); d.Flaw != nil {
		f.warn(d, "it may lack some writes: %v", d.Flaw)
	}
	if d.OfNode() {
		if d.Contents, err = node.ReadContents(d.LogDB()); err != nil {
			return nil, fmt.Errorf("read %s: %w", dir, err)
		}
	}
	return d, nil
}

func (f *Folders) warn(d *disk, format string, args ...any) {
	f.Warnings = append(f.Warnings, d.dir+": "+fmt.Sprintf(format, args...))
}

type offer struct {
	node.Copy
	disk    *disk
	current bool // it has every acknowledged write
	// outdated says that another replica has carried out an order which it lacks. A recovery may begin again at a lower term.
	outdated bool
	// later has, in order of key, the writes of a dataless replica whose log is ahead of the copy.
	later []*pb.ShardWrite
}

// rank sorts copies so that of those with the same keys, the best comes first. Between shards the later gen wins. Within one,
// the later log does, since a deposed leader's may end in an order that was never committed. At the same gen, one that is known to be current wins.
func rank(offers []offer) {
	one := map[bool]int{true: 1}
	slices.SortStableFunc(offers, func(a, b offer) int {
		return cmp.Or(one[a.Broken]-one[b.Broken], one[a.outdated]-one[b.outdated], cmp.Compare(b.Term, a.Term), cmp.Compare(b.Index, a.Index))
	})
	latest := map[uint64]uint64{0: math.MaxUint64} // by shard, the gen of its best log
	for _, o := range offers {
		if _, found := latest[o.Shard]; !found {
			latest[o.Shard] = o.State.Gen
		}
	}
	gen := func(o offer) uint64 { return min(o.State.Gen, latest[o.Shard]) }
	slices.SortStableFunc(offers, func(a, b offer) int {
		return cmp.Or(one[a.Broken]-one[b.Broken], cmp.Compare(gen(b), gen(a)), one[b.current]-one[a.current])
	})
}

// updated returns the offer with the writes of the latest of its shard's late logs, if that is ahead of its own.
func (o offer) updated(logs []node.LateLog) offer {
	for _, log := range logs {
		if cmp.Or(cmp.Compare(log.Term, o.Term), cmp.Compare(log.Index, o.Index)) > 0 {
			o.State, o.Term, o.Index, o.Log = log.State.Part(o.State.Span), log.Term, log.Index, log.Log
			o.disk = &disk{Stopped: o.disk.Stopped, Contents: &node.Contents{Writes: log.Writes}, dir: o.disk.dir}
		}
	}
	return o
}

// laterWrites returns the writes of the latest dataless log that is ahead of a copy, if there is one.
func laterWrites(c node.Copy, logs []node.LateLog) (writes []*pb.ShardWrite) {
	for _, log := range logs {
		order := cmp.Or(cmp.Compare(log.Term, c.Term), cmp.Compare(log.Index, c.Index))
		if log.Shard != c.Shard {
			order = cmp.Or(cmp.Compare(log.State.Gen, c.State.Gen), order)
		}
		if order > 0 && log.State.Span.Overlaps(c.State.Span) {
			c, writes = log.Copy, log.Writes
		}
	}
	return writes
}

func (f *Folders) chooseCopies() {
	var offers []offer
	late := map[uint64][]node.LateLog{} // by shard
	logs := shardLogs{}
	var remnants []node.Copy
	var dataless []node.LateLog
	for _, d := range f.disks {
		dataless = append(dataless, d.DatalessLogs...)
		remnants = append(remnants, slices.DeleteFunc(slices.Clone(d.Copies), func(c node.Copy) bool { return c.Shard != 0 })...)
		for _, log := range d.Logs {
			logs[log.Shard] = append(logs[log.Shard], log)
		}
		for _, log := range d.LateLogs {
			late[log.Shard] = append(late[log.Shard], log)
		}
	}
	for _, d := range f.disks {
		for _, c := range d.Copies {
			o := offer{Copy: c, disk: d}.updated(late[c.Shard])
			o.current = logs.current(o.Copy) && !slices.ContainsFunc(remnants, func(m node.Copy) bool { return outdates(m, o.Copy) })
			o.outdated = o.Log != nil && logs.wentOn(o.Log)
			offers = append(offers, o)
		}
	}
	rank(offers)
	for _, o := range offers {
		for _, span := range o.State.Dropped() {
			f.dropped.Add(span)
		}
		for _, id := range o.State.Tables(o.State.Span) {
			if !f.ids[id] {
				f.ids[id] = false
			}
		}
		for _, span := range f.held.Add(o.State.Span) {
			if part := o.Copy; !o.current {
				part.State = part.State.Part(span)
				o.later = laterWrites(part, dataless)
			}
			f.choose(o, span)
			if !o.current {
				f.unsure.Add(span)
			}
			if logs.unpublished(o.Copy) {
				f.unpublished.Add(span)
			}
		}
	}
}

// choose makes o the source of span, and notes the tables that it shows there.
func (f *Folders) choose(o offer, span keys.Span) {
	f.sources[string(span.Start)] = o
	stored, err := o.disk.Tables(span)
	if first, last := span.Tables(); err != nil {
		f.warn(o.disk, "tables with ids from %d to %d may be left out: %v", first, last, err)
	} else if o.Broken {
		f.warn(o.disk, "its replica of the tables with ids from %d to %d was marked as broken", first, last)
	}
	for _, id := range append(stored, o.State.Tables(span)...) {
		f.ids[id] = true
	}
	for _, w := range slices.Concat(writesIn(o.disk.Writes, span), writesIn(o.later, span)) {
		id, _ := keys.Decode(w.Key)
		f.ids[id] = true
	}
}

// writesIn returns the part of writes, which are in order of key, that lies in span.
func writesIn(writes []*pb.ShardWrite, span keys.Span) []*pb.ShardWrite {
	at := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(writes, key, func(w *pb.ShardWrite, key []byte) int { return bytes.Compare(w.Key, key) })
		return i
	}
	return writes[at(span.Start):at(span.End)]
}

// Close lets the folders' processes start again.
func (f *Folders) Close() (err error) {
	for _, d := range f.disks {
		err = errors.Join(err, d.Close())
	}
	return err
}

// How much of a table the folders hold.
const (
	Whole   = "whole"
	Partial = "partial"
	Absent  = "absent"
)

// Why a table is Partial.
const (
	LacksKeys  = "no folder has some of its keys"
	Unfinished = "its restore had not finished"
	Staged     = "it had yet to replace another table"
	Switching  = "a restore or a standby was changing it in place"
	Doubted    = "its standby had found that it may be at no point"
	NoMajority = "too few replicas to be sure of every write"
	NotStored  = "its shards show no sign that it was restored or created"
)

// A Record is what a catalog, or a list of its tables, said of a table at some time.
type Record struct {
	Name    string
	Version uint64 // that the table had under that name
	// Opened says that the table had become ready. Shards of earlier releases store nothing about an empty table.
	Opened bool
	// Ended is the version up to which all its patches had ended.
	Ended uint64
}

// renamedSince reports whether a table's shards show that it has been renamed or dropped since it had the given version.
func (f *Folders) renamedSince(table, version uint64) bool {
	return f.anyState(table, func(s *shard.State) bool {
		return errors.Is(s.Admit(keys.TableSpan(table).Start, version), shard.ErrFenced)
	})
}

// anyState reports whether the state of any chosen copy of a table's keys passes a test.
func (f *Folders) anyState(table uint64, test func(*shard.State) bool) bool {
	from, to := f.held.Meeting(keys.TableSpan(table))
	return slices.ContainsFunc(f.held[from:to], func(held keys.Span) bool { return test(f.sources[string(held.Start)].State) })
}

// A Table is one that the folders hold, or whose name is known.
type Table struct {
	ID     uint64
	Name   string
	Named  bool   // Name is its own
	Held   string // Whole, Partial or Absent
	Reason string // if Partial
	// Missing has the cluster keys that no folder holds.
	Missing []keys.Span
}

// Tables lists the tables that are not dropped, in order of name. Each source has records by id, and the first to have a name counts,
// unless the table's shards show that name to be outdated.
func (f *Folders) Tables(sources ...map[uint64]Record) (tables []Table) {
	known, taken := map[uint64]string{}, map[string]bool{}
	claim := func(id uint64, name string) {
		if known[id] == "" && !taken[name] && !f.dropped.Overlaps(keys.TableSpan(id)) {
			known[id], taken[name] = name, true
		}
	}
	for _, records := range sources {
		for _, id := range slices.Sorted(maps.Keys(records)) {
			if r := records[id]; !f.renamedSince(id, r.Version) {
				claim(id, r.Name)
			}
		}
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(known)), maps.Keys(f.ids))
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		span := keys.TableSpan(id)
		if f.dropped.Overlaps(span) {
			continue
		}
		t := Table{ID: id, Named: known[id] != "", Held: Partial, Missing: f.held.Gaps(span)}
		for name := fmt.Sprint(node.UnnamedPrefix, id); known[id] == ""; name += "_" {
			claim(id, name)
		}
		var ended uint64
		for _, records := range sources {
			ended = max(ended, records[id].Ended)
		}
		switch t.Name = known[id]; {
		case !f.held.Overlaps(span):
			t.Held = Absent
		case f.unpublished.Overlaps(span):
			t.Reason = Unfinished
		case f.anyState(id, func(s *shard.State) bool { return s.Switching(id) || s.Patched(id, ended) }):
			t.Reason = Switching
		case len(t.Missing) > 0:
			t.Reason = LacksKeys
		case f.unsure.Overlaps(span):
			t.Reason = NoMajority
		case !f.ids[id] && !slices.ContainsFunc(sources, func(records map[uint64]Record) bool { return records[id].Opened }):
			// A shard that several tables share opens without those that failed, and still spans their keys.
			t.Reason, t.Missing = NotStored, []keys.Span{span}
		default:
			t.Held = Whole
		}
		tables = append(tables, t)
	}
	slices.SortFunc(tables, func(a, b Table) int { return cmp.Compare(a.Name, b.Name) })
	return tables
}

// Read visits the pairs that the folders hold of a table, in order of key. They are valid only during the call.
func (f *Folders) Read(table uint64, visit func(key, value []byte) error) error {
	whole := keys.TableSpan(table)
	from, to := f.held.Meeting(whole)
	for _, span := range f.held[from:to] {
		o := f.sources[string(span.Start)]
		span = span.Intersect(whole)
		stored := node.Pairs(func(visit func(key, value []byte) error) error { return o.disk.Read(span, visit) })
		logged := node.Pairs(func(visit func(key, value []byte) error) error {
			return stored.After(writesIn(o.disk.Writes, span), visit)
		})
		if err := logged.After(writesIn(o.later, span), func(key, value []byte) error { return visit(key[keys.PrefixLen:], value) }); err != nil {
			return fmt.Errorf("in %s: %w", o.disk.dir, err)
		}
	}
	return nil
}
